# A COPY that left out a long default passed the cap

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** 20,000 ids, for a table with a default of 50 kB, had a node of 512 MiB killed.

**Cause.** Defaults were made for a whole batch, which only the bytes that were sent bounded.

**Fix.** One row's defaults are measured, and rows get theirs 2 MiB at a time, in `COPY` and in Flight's ingest.

**Cost.** A default of text, JSON or an array is evaluated once more for each batch.

**Left.** A default whose length is random is judged by one draw.

**Test.** `a_copy_gives_a_long_default_to_a_few_rows_at_a_time`. Without the fix its node of 256 MiB took 424. Flight has none of its own.
