# Even work: slow nodes, the gateway, and small queries beside large ones

[The manual](earlier-figures.md#queries) has the current figures.

## A scan ends with its slowest node

From 3 to 24 four-core machines, two scans of 300 million rows scaled at 41% and 36% of linear. Each
region had one reader, and those machines differ in speed by up to a factor of two.

| option | verdict |
|---|---|
| Repeat late tasks sooner | A repeat starts from nothing, so it helps only when a node is several times slower. |
| The gateway hands out pieces | A round trip for each, and replicas flush and merge apart, so no piece has a name on all three. |
| **Tasks take stretches of positions off each other** | Positions mean the same on every replica. Nothing is sent until a task runs dry. |

A handover can be lost, and either task can be replaced by a repeat. We did not make it reliable. Both
note the lot's random number, and the gateway accepts the stage only if each number is in exactly two
results. To test that, we stopped nodes 19 times and killed them 7 times in 75 s, under four queries of
60 million rows on eight nodes. All 740 answers were right and none failed; the runs of `EXPLAIN ANALYZE`
among them showed 3,206 lots and 50 repeated tasks.

Those two scans now scale at 56 to 63% and 49 to 64%. The machines had two cores this time, which makes
a scan longer and so flatters the comparison: we did not measure trading alone. On 2.4 billion rows
the grouping's tasks averaged 765 ms, against the 640 that three machines predict, and the last ended
100 to 190 ms after the average. So half of the loss is in the average task, perhaps from slower machines.
For the other half we suspect that a node can trade with only four others.

Trading also spoiled the test of 500 senders: on 528 crowded nodes, up to 144 had no channel open, most
likely having given their rows away. The script now keeps its rows at home, where they are not traded.

## Windows without a partition

One node can compute any window, but not of a billion rows. A sample cuts the order into ranges, and each
kind of call needs its own repair:

| calls | repair |
|---|---|
| ranks, running counts, sums and extremes | Add what the earlier ranges carry, which is one row for each. |
| `lag`, `lead`, short frames | Compute the rows near each range's ends again, on the gateway. |
| `row_number() OVER ()` | Any order is right, so it is given a random one. |

Copying each range's last rows to its neighbour would save a pass, but they are known only once it is
sorted, and a range can be shorter than the frame. Gathering the ends needs no special case for that.

The random queries use integers and text, and compare with DataFusion. So we also compared 184 queries
with PostgreSQL, over NaN, -0, decimals and intervals. That found one wrong answer: `string_agg` over
a whole ordered window had been taken for an aggregate of all rows, and lost its order.

## Stopping

A cancelled `count(*)` of a million rows joined with themselves kept a node busy for 50 s. A task is
dropped only when it yields, and DataFusion's join loops over one batch without doing so. Making joins
yield among their results does not reach one whose condition rejects every pair, so the condition itself
now fails once the query is abandoned.

## Who gets `53200`

The history check at `--memory 1GiB` had 19 reads fail in 200 s, 14 of them small, and some for want of 0
bytes. We blamed its windows and self-joins. Run three at a time they peaked at 69 of the 102 MiB, and
one failure had no heavy query beside it. The likely holder is the planning of its long `INSERT`s, which
draws on the same budget. Whoever holds it, tiny operators may now overdraw it by a quarter.

## District queries

A district's query reads a hundredth of the stream, but its keys are known only once it runs. With 400
busy analysts it waited among the scans, 10 s for 0.1 s of work. So it now runs on trial until it comes to
a wide stage. With as many trials as scans at a time, the wait only moved to the trials' queue: a p95 of
12 and 13 s. With four times as many it was 8 s. Those are single runs of 15 s on a machine at load 80.

On a quiet machine, over 120 s at the full rate, district queries then had a p95 of 2 s. The analysts
gathered in the scans' queue instead, for up to 118 s, and freshness missed its aim with a p99 of 5.5 s.
Before trials existed it had been 1.8 s, but over 30 s and far fewer rows. We did not run the two side
by side, so more queries at a time may be part of the cause. Niceness has not been enough.

Or so we thought. Two later runs, with the same admission, gave 2.1 and 1.9 s. In the bad run writes had
stalled too, as they sometimes do on that machine with no analysts at all, so its disk is now the likelier
cause. The log's purge also changed in between. We have shown neither.
