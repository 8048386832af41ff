# Distributed queries

Figures are from three nodes of a development build on one 32-core machine whose load average was 30
to 80 from other work. Times varied by a factor of four between runs and CPU time far less, so
decisions rest on CPU time. The stream had 100.8 million rows. [Stages and tasks](query-stages.md)
goes on from here, to shuffles, retries and large clusters.

## Where to cut a plan

We considered cutting DataFusion's physical plan, which has a partial form of every aggregate for
free. But its shape is chosen for one process before we see it, and a join's build side split between
nodes is a known way to lose rows. We did not build it.

We cut the optimized logical plan. A fragment grows upwards from one scan while each operator's result
is the union of its results on any split of the rows; that rule is in `plan/mod.rs` and `plan/joins.rs`.
Each node plans its fragment for its own cores, and combines its groups before it sends them. The cost
is that each aggregate must be split by hand. Two that we had left out showed up in the timings:

| CPU | rows sent to the gateway | split |
|---|---|---|
| `stddev(voltage)` | 5.5 s | 1.5 s: count, mean and variance from each node |
| `count(DISTINCT substation_id)` | 4.6 s | 1.0 s: the nodes group by the argument |

We had assumed that DataFusion would rewrite the second as two groupings. It did not for our plans,
in which every call has an alias.

## Run the small side, do not estimate it

We have row counts but no statistics of columns. So the planner runs the side that looks smaller
while it plans, and its real keys go into the scan's filter. A district's query, whose join keeps 1% of
the rows, cost 0.1 to 0.2 s of CPU, where the scans of all rows cost over 4 s.

Running stages in turn also removes a kind of deadlock: a broadcast is complete before its consumer
starts.

## A short path for dashboards

A filter, projection and limit over a local view is evaluated from the bound plan, with no optimizer.
With prepared statements, 2,000 runs each, CPU on the query threads:

| read of a keyed table | short path | general path (the same with an ORDER BY) |
|---|---|---|
| one row by its key | 275 µs | 1,648 µs |
| all 100 rows | 715 µs | 1,686 µs |

## Keeping analysts away from epochs

Scans run at niceness 15 on threads of their own, a few at a time; cheap reads have other threads and
no queue; lookups have a queue apart from scans. With 98 scans queued and 2 running (`--memory 512MiB`):

| 100 a second, p50 and p99 | alone | beside the scans |
|---|---|---|
| one row of a keyed table | 1.9 and 5.5 ms | 1.8 and 12.5 ms |
| one substation's rows of the stream | 12 and 40 ms | 13 and 57 ms |

A client that stops reading gives up its turn after 100 ms, or a few such clients would stop all scans.

The budget alone did not cap memory. With `--memory 512MiB` and 32 scan threads, four heavy queries in
a row took the gateway to 617 MB resident, though each stayed within its 107 MB or failed; memory that
had been freed stayed resident. With one thread for each 32 MiB of budget, the peak was 377 MB.
