# A transaction on a removed node read no rows

**Found by** an independent test of the leads that earlier tests had left, run by a model.

**How it showed.** A node that had been removed went on serving, and its holds counted for nothing. A transaction on it counted 0 of
800,000 rows after a `TRUNCATE`.

**Cause, fix, cost and test** are those of [short_answer_after_pause](short_answer_after_pause.md): a replica now refuses
an epoch whose rows it may have deleted, whatever became of the hold.
