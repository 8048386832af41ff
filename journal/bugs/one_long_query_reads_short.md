# A query of over ten minutes read no rows

**Found by** an independent test of the leads that earlier tests had left, run by a model.

**How it showed.** With no fault, a query scanned a stream after a subquery of 14 minutes, and counted 0 of 800,000 rows. Its hold had ended.

**Cause, fix, cost and test** are those of [short_answer_after_pause](short_answer_after_pause.md): a replica now refuses
an epoch whose rows it may have deleted, whatever became of the hold.

**A first attempt was not enough.** The script then ran for over 35 minutes with no answer. A query that meets `72000` is run again on
other replicas, up to four times. One that is older than its hold now fails at once, which
`a_query_that_has_outlived_its_epoch_is_not_run_again` in `query` tests.
