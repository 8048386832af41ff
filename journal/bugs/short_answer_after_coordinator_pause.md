# A transaction read fewer rows after the coordinator was paused

**Found by** an independent test of histories under faults, run by a model.

**How it showed.** A transaction on a sound node counted 1,600,000 rows of a stream that was then truncated. After a pause of the
coordinator it counted 1,440,000. The resumed coordinator had heard of no hold for 5 s, and let the segments go.

**Cause, fix, cost and test** are those of [short_answer_after_pause](short_answer_after_pause.md): a replica now refuses
an epoch whose rows it may have deleted, whatever became of the hold.
