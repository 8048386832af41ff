# INSERT ... ORDER BY kept an older row of a key

**Found by.** An independent test of clients, run by a model.

**How it showed.** `INSERT INTO keyed SELECT ... ORDER BY ts` kept older rows in a third of the tries, if a
column needed a cast. A query that computed on a sorted subquery was out of order too.

**Cause.** The cast stands above the sort, and DataFusion shared that work among threads, which mixed the
batches up.

**Fix.** A plan that computes or filters above its last sort, or above `VALUES`, runs on one thread. That
holds on the gateway and in a task (`computes_in_order`).

**Cost.** Such a plan's last stage has one thread, also for the sort and whatever is below it in that stage.
Not timed.

**Test.** `write_order.slt`. The bug is a race: on the old binary two of its nine sorted inserts kept older
rows.
