# One stream's segments stopped the writes of every table

**Found by** `scripts/memory-cap --scale 1 many-segments`.

**How it showed.** Nodes of 256 MiB take rows of 1,600 columns until they give `53200`. An unrelated view then fell 12 s behind in two runs, and 64 and 70 s in two others.

**Wrong guess.** It was listed as a stall beside tens of thousands of segments. There are about a hundred, and epochs were never held up: in a run that
printed each error, a view was within half a second of its saved writes throughout. The script's writer ignores errors, so a refusal looks like a stall.

**Cause.** A node whose list of segments was full refused every insertion, into any table. That included keyed tables, which have no segments. After the `DROP`
the room comes back only with `epoch_history`, which is the minute. The runs of 12 s were not repeated.

**Fix.** Only the stream with the longest list is refused. The others are too once they take a quarter of the limit together, and keyed tables never are (`node/src/memory/segments.rs`).
The case then gave 0.5 s on a debug build, beside 63.8 s for the release build before it, both at a load of 70.

**Rejected.** A higher limit on the sum for the other streams. Rows that were saved before the refusal nearly doubled the number of segments afterwards, so the sum would pass that too.

**Cost.** The lists may take 1/32 of `--memory` more. Two large streams that fill them still stop all streams.

**Test.** `a_stream_that_fills_the_list_of_segments_stops_no_other_table`, and `the_longest_list_is_refused_first_and_the_others_have_a_bound_too` in `node`.
They were not run without the fix, but the release before it refused both other writes.
An independent test noted that `many-segments` then waited for room in a table that is no longer refused. It now truncates the wide stream, and waits for that.
