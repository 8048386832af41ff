# One statement read fewer rows after its node was paused

**Found by** an independent test of the leads that earlier tests had left, run by a model.

**How it showed.** A query, an export and an `INSERT ... SELECT` each scanned a stream after a slow subquery, and their node was
frozen for 30 s. They counted at most 200,000 of 800,000 rows, and the last two saved that.

**Cause, fix, cost and test** are those of [short_answer_after_pause](short_answer_after_pause.md): a replica now refuses
an epoch whose rows it may have deleted, whatever became of the hold.
