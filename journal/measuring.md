# Measuring and checking the workload

## The problem

Every later decision is judged by this benchmark, and it comes from the same project as the engine.
It must not be able to flatter the engine, by design or by accident. It also shares the machine with
the cluster, so it has to make 3 million rows a second on a core or so, and check a billion rows
without storing them.

The figures below are from one 32-core AMD EPYC machine that other builds were using at the time.

## Ways in which a stall could look good

| the hole | how it is closed |
|---|---|
| A slow cluster slows its own writers, so fewer writes are late. | All writes are scheduled before the first is sent, and each is timed from when it was due. |
| A read hangs for 10 s and gives one bad sample among thousands. | Each second in which a dashboard finishes no read gives a sample from its last good result. |
| Reads fail, or stop for good. | The same rule, up to the end of the load. |
| The server names a newer epoch than it read, or pins that it did not read. | Every result that counts all readings must equal the rows of the writes under that epoch's pins. |
| An empty result has no row to carry `current_epoch()`. | `SHOW last_read_epoch` is sent right behind the query. |
| The server says that a view is large, and is asked for less. | A dashboard finds the size itself, with `LIMIT 10001`. `system.views` is not used. |
| A few producers fall steadily behind, or a short run is 3% overloaded. Counting unsaved rows let both pass. | A backlog is judged by the age of its oldest write, against 1% of the run's length. |
| Writes are acknowledged while epochs fall behind for ever. | Growing freshness is a growing backlog too. |
| Any fault excuses all the analysts' errors. | Only those within 10 s of a failed probe are excused, and the report says that a fault was seen. |
| A statement that is applied twice changes nothing. | Work orders' updates add to the cost. |

The description of the workload left two things open, and we took the costlier reading of each. A backlog's rows are
spread over all six hours, where one shift of the whole write would touch a single minute. Each of
the five statements a second changes 40 work orders, not 8.

## The checker

| option | outcome |
|---|---|
| Ask the cluster for each view's query, from scratch. | Not built. Views and queries share the SQL layer and the stored rows, so a lost write or a wrong `date_trunc` would agree with itself. |
| Load the rows into PostgreSQL. | Too slow for a run, and a dependency. Loading 1.5 million rows and comparing the 150 views and 18 queries took 140 s. It tests the model instead. |
| One hash map a view. | Not built. We estimated 70 look-ups a row. |
| Tallies at five grains, each substation's latest values, and the rare rows. | Chosen. Five tally look-ups a row, and each view is a few lines. |

For 300 million rows (`dense`, 100 s), the model took 10.0 s and 217 CPU-seconds, making the rows
included, and the process peaked at 2.9 GiB. Its 150 views had 10.2 million rows, and took 24 s on one
thread. One analyst's answer took 1.5 to 3.1 s, nearly all of it spent on making the rows again. Lookups
have since been limited to their own producer's writes.

The model keeps each value as a whole number of its last decimal place. Its sums are then exact and
independent of order, with no float summation of its own to get wrong. They differ from the exact sum
of the floats by at most half a unit in the last place of each term, which is why the tolerance is
relative to the terms: solar substations' power cancels to nearly nothing, and a tolerance relative to
the sum would raise false alarms there. The same integers show when a mean is exactly on a `HAVING`
bound, where either answer is right.

The model agreed with PostgreSQL 15 on its first run: all 150 views, none of them empty, and all six
queries, with corrections applied and midnight inside the data. The whole client was then run against
PostgreSQL with a sequence standing in for positions and epochs. That stand-in is racy by a few rows,
and the checker reported 70 wrong answers. The ten that it printed were totals, off by 1 to 3 rows. It was an unplanned proof that the check is sharp.

## The load

Making and encoding a row takes 149 ns on one thread, so 3 million rows a second cost 0.45 of a core.

A write takes two round trips with an ordinary driver, which waits for the `COPY` to be accepted before
it sends rows. We first kept that, for fear of rows being saved after their name was refused. Sending
`SET write_id` and the `COPY` as one query removes the fear: if the first fails, the second never runs.
The driver now only logs in, and a hundred lines of our own send the write in one round trip.

A keyed write is acknowledged when its epoch commits, so one connection could send about one a second
under load, not five. Work orders go over 50 connections that own disjoint ids, which makes their final
state independent of how they interleave.

A write that is retried after a silence learns only a position at or after its real one. Freshness uses
that position, which can only look worse. The checks of mid-run epochs treat the write as unknown
between its first try and that position.

## Spreading it over machines

The fleet is 48,000 writes a second. Eleven minutes of it are 32 million writes and 2 billion rows, and
the load machines have 4 cores and 16 GiB each.

**Freshness.** Sending all ledgers to one process would take about 3 GB. It is not needed: freshness
depends on the writes only through the oldest one that first shows in each epoch, and minima merge. So
each share keeps its ledger and sends one time for each epoch. The figure is still exact, but for the
machines' clocks, which the shares compare before and after.

**The check.**

| option | outcome |
|---|---|
| One process makes the whole model. | Not built. One twelfth of the rows took 39 CPU-seconds and 0.9 GiB, so the whole would take two minutes on 4 cores and 10 GiB before any view was compared. |
| Shares make models, and one merges them. | Not built. Most of a model is tallies by substation, which do not shrink by merging. |
| Shares check their own substations, and lend sums for the other views. | Chosen. For one share of 143 million rows, on 4 threads: 11.0 s for the model, 1.2 s for 15.5 MB of lent sums, 1.9 s for its 1.9 million rows of views by substation, and 1.3 GiB. |

Lending needed no second description of the views. Every share works a view out with the same code, and
the two helpers that sum by group either record their result or add the others' to it. Which views are
by substation is a list of names, and a test compares two shares with the whole for all 150. The price is
that the cluster scans each view by substation once for each share.

**Connections.** A node serves one statement of a connection at a time. Had we pipelined many producers
on one connection, a region without a leader would have held up healthy regions' writes, and the
benchmark would have measured itself. A producer borrows a whole connection for one write instead. With
one opened ahead for every four producers, a run of 3,840 producers through an 8 s freeze had 1,273
client connections on average, readers included.

**Watching.** `system.epoch_pins` built every listed pin for each query, 8 million rows at 12,000
regions. Exact freshness needs each region's end in each epoch, so no summary would do. Bounds on `epoch`
now reach the lookup instead. Twelve shares that each probed all 600 nodes would have sent 14,400 probes
a second, so shares split the nodes too. The split is shuffled: with four nodes to a machine and three
zones in turn, every twelfth node is in the same zone.

## What the first runs on the cluster taught us

The first run was valid. A later one found a real fault: `percentile_cont` gave 221.7799999 for 221.78,
because DataFusion rounds the interpolation's fraction down to a millionth. A tolerance of 1e-9 would
have let it pass.

Our own wrong guesses all made the engine look worse than it was:

| guess | what we saw | change |
|---|---|---|
| One 2 s timeout suits every write. | A keyed write waits for its epoch, timed out in health, and its retry learned a later position. `dense` at 1M rows/s showed a p99 freshness of 9.2 s, and no mid-run epoch was certain enough to check. | With 5 s, the next run showed 2.7 s (its epochs were also quicker, 1.6 s against 3.0 s at p99), and 138 dashboard answers were checked. |
| Each connection can find a frozen node by itself. | A keyed connection is used every 10 s, so they found it one after another. Freshness took 23 s to recover from a freeze. | Clients share the probe's verdict, and keyed writes wait 10 s. Recovery took 4.4 s and 2.9 s in the next two runs. |
| A closed connection can be opened again on the same node. | 688 dashboard reads failed in a rolling restart, on refused connects. | A refused connect goes on to the next node. 9 reads failed. |
| Random think times give a short run some queries. | With the default seed, four analysts asked nothing in 60 s. | First queries are spread evenly. |

`recovery_s` ends at the first calm, so it does not see what a node's return does. `freshness_max_s` and
the series do: in one run, freshness rose to 4.7 s again just after a frozen coordinator woke.

We also tried `MIMALLOC_PURGE_DELAY=10000` against the nodes' system time, in one pair of `dense` runs at
1M rows/s: 7.10 CPU-seconds per million rows against 7.33, which is within the noise of a busy machine.
