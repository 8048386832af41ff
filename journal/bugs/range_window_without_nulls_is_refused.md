# A RANGE window over a NOT NULL key ran out of memory

**Found by.** An independent test of the fixes to SQL and clients, run by a model.

**How it showed.** `RANGE BETWEEN 5 PRECEDING AND 1 PRECEDING` over a `NOT NULL` key got `53200`, with 160 MB of rows on
a node of 256 MiB. The release before had streamed through them.

**Cause.** [The fix for frames of NULLs](range_of_nulls_cut_at_batch.md) asked whether the key may be NULL as each stage
started. Every column that comes from another stage passes for one that may.

**Fix.** The frame is marked before the plan is cut into stages, and a stage goes by the mark alone.

**Wrong guesses.** The widening and the hiding of the key were suspected. Both keep what is known of its NULLs.

**Cost.** One more pass over a query's plan.

**Test.** `a_range_over_keys_that_cannot_be_null_needs_no_memory_for_all_rows` in `tidemark/tests/queries/answers.rs`.
`query_ranges.slt` covers keys that are NULL.
