# A closed ingest is saved in part (no server can tell)

**Found by.** A reading of the code, and then an independent test of clients, both by a model.

**How it showed.** pyarrow's Flight writer was used in a `with` block, and the source raised after one of two batches.
That batch was saved under the write's name, and the retry was dropped as a repeat.

**Cause.** Leaving the block closes the stream, just as a client does that has sent everything.

**Fix.** None is possible in the server. A proxy recorded two runs of that client: one whose source ends well after one
batch, and one whose source raises after the same batch. Both sent the call's headers, the same data frames of 221 and
155 bytes, and an empty frame that ends the stream. Neither sent a reset. The first must be saved and its success
reported, and no server can treat the second otherwise. ADBC does not close such a stream, and [saves
nothing](adbc_hangs_after_failed_source.md).

**Wrong guesses.** Three ways round it were weighed. Waiting for a reset after the close fails, as the client waits for
the reply and sends none. Saving the retry, or its surplus rows, would break the promise that a saved name changes
nothing, and would double the rows of an honest repeat that is batched or ordered otherwise. Asking for a count of rows
or a closing message would refuse every standard client.

**What is done.** It is not promised. An ingest may state its `rows`, and one that ends before its first batch leaves its name unsaved.
A retry with more rows [gets an error](../one-commit.md#flights-closed-streams) that says how many are saved.

**Tests.** `an_ingest_that_is_seen_to_be_closed_early_leaves_nothing`, `a_retry_with_more_rows_than_a_closed_ingest_is_told_so` and
`an_ingests_count_outlasts_a_kill_and_a_restore`.
