# A transaction of over ten minutes read no rows

**Found by** an independent test of histories under faults, run by a model.

**How it showed.** With no fault, a transaction outlived the ten minutes for which its epoch is held. It then counted 0 of 1,000
rows that had expired or been truncated, and got no error.

**Cause, fix, cost and test** are those of [short_answer_after_pause](short_answer_after_pause.md): a replica now refuses
an epoch whose rows it may have deleted, whatever became of the hold.
