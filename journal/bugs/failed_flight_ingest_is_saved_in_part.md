# A failed Flight ingest was saved in part

**Found by.** An independent test of suspected faults, run by a model.

**How it showed.** Pyarrow's source raised after one batch of two. That batch was saved, and the retry doubled it.

**Cause.** The client closes its stream just as at a true end, and an ingest that was not known to be whole was saved.

**Fix.** It gets `22023` before any row is read, unless it states `rows`, is in a transaction or comes from ADBC. `rows` can be `any`, for the earlier behaviour.

**Cost.** Programs that ingest without ADBC must add the option.

**Test.** `an_ingest_that_is_seen_to_be_closed_early_leaves_nothing`.
The script showed the bug on 0.3.0. The test was written with the fix, and was not run without it.
