# Checking the promises from the outside

## The problem

The simulator runs the protocols with a toy computation and a disk in memory. Nothing had put the
real storage, views, queries and gateway under faults together while checking each answer. The
check was written from the promises and the manual. The engine's source was read only to explain
a failure that had already been seen.

## The design

A general checker of histories has to search for an order of operations that explains the answers.
Here the database publishes its order: `_region` and `_position` say where a write stands,
`system.epoch_pins` says which epoch holds that place, and `current_epoch()` says which epoch a read
saw. So the checker takes the claimed order, and tests two things, with no search:

1. **The order is allowed.** It agrees with real time, with each producer's order and with what each
   writer was told.
2. **The answers follow from it.** A small model replays the writes, and must give
   every recorded answer.

A database that lied about its order would have to give right answers for the lie, and pass (1).

| choice | reason |
|---|---|
| A write's rows are a function of its id | The record stays small at millions of rows. |
| Large answers are kept as a count and a sum of hashes | The same, and the model keeps them up row by row. |
| A transfer's transaction also appends one stream row | Keyed tables have no `_position`. The row shows whether a transfer in doubt was saved, and when, so balances are checked exactly. |
| Lone UPDATE, DELETE and upserts are judged only by their times | The gateway retries only a lone statement, so adding a row would miss that path. Increments in doubt widen the allowed range, so this check is weaker. |
| Some clients read rarely, and stay on one node | A busy client blocks as soon as its node freezes. A stale read can only be seen by one that *begins* during the freeze. |
| Clients sometimes leave 1 to 64 ms after sending | Writes in doubt then occur with no fault at all. |
| A fault lasts until the other nodes serve | It tests failover with no assertion on speed. |

No other design was built or measured.

## Mistakes in the check itself

- It first demanded that any transaction with a DELETE be visible to everyone on return. A DELETE
  that matches no row leaves a plain write to a stream, which promises that only to its own
  connection. The check now looks at the row count.
- `damage-files` at first damaged nothing: a short run has no segment yet, and the fault passed. It
  now loads rows until there is one. It was noticed only because the record lists each damaged file.
- When the machine's disk really filled up, three runs broke `Handover` with `53100`. The check was
  left as it is, and those runs are not counted.
- Two nodes of different clusters once died silently in the same moment. Both were frozen when the
  shell that had started the runs ended, which is the likely cause. The record had no exit status, and
  now has. The same seeds passed in the foreground.
- Waiting for `/readyz` does not keep faults apart after `damage-files`. In one run the damage was found
  4 s later, the replica was discarded to be fetched again, and 0.4 s after that another node was killed.
  The region waited for the dead node and said why, as it must. The demand for service is left as it is.
  Fetching only the damaged file, instead of the whole replica, would close that window.

## Can it fail?

Unit tests doctor a good record for each check. For a real test, all three nodes of a loaded cluster
were put back on copies that were 3 s old, which nothing can survive. Fourteen checks fired, among them
`ExactlyOnce` (299 times), `EpochsAdvance` (101) and `ViewsEqualQueries` (519).

That shows that the judge works, but not that the clients ever reach a fault. So five bugs were planted in
the engine, one for each run, and never committed:

| planted bug | faults | caught by |
|---|---|---|
| The gateway accepts a scan without checking that each traded lot was read once | 33 kills and pauses in 80 s | `CompleteResults` and `Corrections`, in 4 answers |
| `load` ignores what another command has saved | 20 kills in 25 s | `Loads`, 7 times |
| `REVOKE` waits 0.3 s for a silent node, and not for its lease | 11 pauses in 35 s | `Rights`, first by a use that was allowed after the `REVOKE` |
| Views are filled again although rows have expired | 18 kills in 25 s | `Retention`, 152 times |
| A write in `REPEATABLE READ` conflicts only with those of its own epoch | 17 kills in 20 s | **Nothing** at first, then `NoLostUpdate`, 21 times |

The last was missed because clients held their epoch for at most 0.1 s, which is about one epoch of this
load. They now hold it for up to 0.6 s.

## What it found

About 90 local runs with 1,900 faults, and 9 on separate machines, showed no lost or doubled write, wrong
answer or stale read. Every finding is about service. Most come from two mechanisms that are each right alone.

| found by | what happened | cause | outcome |
|---|---|---|---|
| `kill-two` | With no meta leader, `tidemark status` printed "no answer in time", and the logs said nothing. | The status was built from the meta group's answers, and the command gave up before the error came. | Fixed. |
| A power cut of all nodes; a rolling restart | `SET read_epoch` to an epoch some seconds old failed with `72000`, for views. | A checkpoint of view state holds only its newest version, so a restarted replica has no history before it. | At first the promise was narrowed. Checkpoints now hold history ([state-store.md](state-store.md)), and `History` allows no excuse. |
| One full disk among five nodes | No epoch committed for the 20 s that it lasted, and writes failed with `53100`. | The full node kept its leaderships, and a leader refuses what it cannot store itself. | It hands them over. The same fault then stopped epochs for under 2 s. |
| `replace` twice, then `all-one-empty` | The cluster never came back, and logged nothing. | An empty node asked only its `--join` addresses, which had been retired. The others needed its vote. | Members call on missing nodes. Not seen since. |
| `damage-files`, then `empty` on another node | The empty node never caught up, and one node's scans failed with `XX001` for good. | The damaged replica led its region. It kept sending the bad file, and would not discard itself until the others were sound. | A damaged replica gives up the lead. Not seen since. |
| Clocks set 2 h ahead, then corrected | `now()` stayed 2 h ahead. | It followed one clock, and never goes back. | It follows the median. The same fault then left it right. |
| One cut link among three nodes | No epoch committed for 15.1 s. | An owner tried for 15 s to stage to a leader that it could not reach. | It is passed over after 2 s. The same cut then cost 2.2 s. |
| Nodes 1 and 2 cut from 3 and 4, with 5 reaching all | No epoch committed for the 25 s that it lasted. | Not established. The fix above did not cure it. | A stated limit. |
| One node with 30% loss, or a link of 1 Mbit/s | Epochs took up to 8 s, again and again. | A node that still answers keeps its work. | A stated limit. `DRAIN` brought epochs back under 2 s. |
| `down-then-restart` on four nodes | `read_epoch` failed with `72000` after one replica had been rebuilt. | Probably that a query which has sent a row does not turn to another replica. | It now fails with `40001`. That was not run again. |

The short runs passed from the start. The two permanent outages each took a particular pair of faults,
and came only in runs of 100 s with faults in random order. Four findings needed separate machines.

`recover --accept-data-loss` was tried once under load, after killing two of three nodes. The survivor
happened to hold every acknowledged write, and the record passed.

## After the last fixes

Five local runs were repeated at `7f5fb19`: two of mixed faults, and the three that had found bugs or
stressed storms. Every promise held. The runs on separate machines were last repeated at `bd5a3a5`.

The test suite, run beside a benchmark, then found one more: for up to a tick after discarding a
damaged replica, a node still answered `/readyz`. The test killed a second node in that moment, and
the region rightly waited for it. Readiness now ends with the discard.

## Corrections, moves, subscriptions and replacements

These came after the check, and were added to it from the manual in the same way.

| problem | choice |
|---|---|
| A correction reads at an epoch that nobody is told, so the rows that it matches are open. | It names only writes that were acknowledged before it began, by values that never change. Every allowed epoch then gives the outcome of running the corrections in the order of their places. Half of the writes it names are among the last four, so they race. |
| A deleted row leaves nothing for the last scan. | Writes to that stream, and its corrections, share a transaction with a row of another stream. |
| That misses the lone statement, which the gateway retries. | Half of the counters and tickets are now rows of streams. Their checks needed no change. |
| A random row is seldom an extreme. | Half of the updates shift their rows above or below the rest. |
| A subscription is not a read. | It is made one: the subscriber keeps a copy, and records it at every closing row. Every check of reads then applies. |
| A replaced view does not say which definition answered. | It has one more row, with its version and shape. |
| A check of moves passes if nothing moves. | `compaction_delay` is 1 s, and the report counts moved rows from the nodes' metrics. |
| The first join of two streams was too small to need a shuffle. | One client joins the bulk stream to itself. `EXPLAIN ANALYZE` during a run showed buckets. |

| runs | nodes | each | faults | acknowledged writes | corrections that matched rows | epochs sent to subscribers | replacements | truncations | rows moved | large joins |
|---|---|---|---|---|---|---|---|---|---|---|
| 20 | 3 to 7 | 30 to 246 s | 491 | 226,833 | 13,746 | 241,953 | 539 | 292 | 27 million | 1,004 |
| 3 | 52 | 39 to 74 s | 46 | 14,055 | 474 | 4,112 | 50 | 22 | 2 million | 186 |

All were on one busy machine, with data in memory and 256 MiB to 1 GiB a node. The workload grew
between them, and a named correction counts each time that it is acknowledged with rows. None showed
a wrong answer, or a lost or doubled row or epoch.

- **Four broke `DocumentedErrors`**, as soon as two clients defined views: a replacement of a view that
  is being replaced fails with `55000`, which the manual did not say. It does now. The check allows that
  code only for a definition beside another that is under way or in doubt, and those records then pass.
- **Three small reads failed with `53200`** at 1 GiB, in runs with the large join. No promise forbids
  it, but a node's queries share one pool, and the one that fails need not be the one that filled it.
- One more run is not counted. A node got SIGHUP when the shell that had started the run ended.

The check has a blind side. Reading the code found bugs in these very features, such as a follower that
lost an added column and an `UPDATE` that outlived a `TRUNCATE`. Runs before those fixes passed: nothing
here writes to an added column, or corrects the stream that is truncated.

Five runs were then made at `508fce6`, which has those fixes, on eight cores: four of 3 to 5 nodes and
one of 52, each 62 to 84 s. They had 67 faults, 33,080 acknowledged writes, 1,967 corrections, 24,659
epochs sent to subscribers, 83 replacements, 53 truncations and 4 million moved rows. Every promise held.

## The promises listed again

Before the first release the manual was read again, page by page, for whatever it guarantees, and that list
was compared with `docs/promises.md` and with the checks. The page lacked names, order, held epochs, retention,
definitions, rights, loads and backups, which other pages promised. It has them now. These had no check:

| gap | choice |
|---|---|
| Replicas trade a scan's work, and windows and unequal joins have plans of their own. | The analyst draws among six queries whose answers follow from each key's count and sum. Now and then it explains one, and the report counts the traded lots. |
| Every read was a union with `current_epoch()`, so none took a dashboard's short path. | One client prepares a filter of one view, and asks `last_read_epoch` after each run. |
| Retention and `now()` depend on the time. | `pinned_at` is published, so the model knows exactly which rows have expired at each epoch. The retention is 6 s, and some rows arrive expired. |
| Whether a `DELETE` finds a row that expires depends on an epoch that nobody is told. | The rows that are deleted are dated a minute ahead. Each is its group's extreme, and the next is mostly one that has expired. |
| `load` has no position to look up. | A file's rows are numbered, so the table must hold a beginning of it: count, distinct count and maximum are equal. |
| A gateway checks writes against the catalog that it knows. | Rights are revoked, and tables dropped and created again, beside open connections to every node. |
| The blind side above. | An added column is written and read, and an `UPDATE` races each `TRUNCATE`. |

| found by | what happened | outcome |
|---|---|---|
| Any run | After `ROLLBACK TO SAVEPOINT`, the same `UPDATE` was refused as a second change of its row (`0A000`). | Fixed. |
| A partition; a pause | After `CREATE ROLE` and `GRANT` had returned, a node that had been out of touch refused the role for good, with `28P01` or `42501`. Its lease covered rights that are taken away, but not those that are given. | A node asks the meta group before it refuses, and `CREATE ROLE` waits out the lease. |
| Any run at 1 GiB | About one read in a thousand failed with `53200`, most of them small ones beside a large query or `INSERT`. | Small operators may overdraw the pool. Large queries can still fail so, which no promise forbids. |
| One run in about twenty | Creating a view failed with `42P01` while the view that it reads was replaced. A loop of the two showed that dropping such a reader also cancelled the replacement. | Both are fixed. |
| Trying each kind of statement under a `write_id`, by hand | `TRUNCATE` did not use its name up. The next, unnamed `INSERT` was then taken for a repeat: **acknowledged, and dropped**. No recorded client names a `TRUNCATE`. | Any save uses its name up, and a named `TRUNCATE` of a stream is refused. |

The worst bug of all was found by reading the code, not by this check. `INSERT ... SELECT` read the current epoch, while a
`DELETE` or `TRUNCATE` in the same block removed every saved row, so rows that another connection had just saved were lost. A
client now moves a table's rows in that way. Before the fix 8 of its 15 blocks broke `Blocks`, and after it none of 17.

`damage-files` and then `empty` on another node once left a region down for good. The first node had just deleted its damaged
replica, so two disks had forgotten, and a group no longer elects a leader then. That is more than is promised, so the
injector was wrong. Waiting until every damaged file was gone took 68 s in one run, probably for a file that only old epochs
read. It now waits for one pass of the scrub, and while damage remains no other node's disk forgets.
The node had also answered `/readyz` between finding the damage and deleting the replica, and no longer does.

Two more failures were the tester's own. A run that was started in the background got SIGHUP again. And the script that
restarted nodes on separate machines took a dying process for a live one, so one node stayed down for five minutes
after another had restarted. The cluster waited and said why, as it must, and lost nothing. That run failed `Service`.

### The runs

| commit | where | runs | outcome |
|---|---|---|---|
| From `17fa134` to `34fd7ca` | One machine | 37, with 816 faults, 275,239 acknowledged writes and 515,032 reads | 30 passed. Five met the savepoint or the refused role, one the replaced source, and one the two forgetful disks. |
| `17fa134` | Separate machines | 2, with 24,702 writes and 37,942 reads | Both met the savepoint and the refused role. One had the node that stayed down. |
| `4ad9eeb`, after the last change to the engine | Both | 7, with 136 faults, 67,571 acknowledged writes and 138,015 reads | Every promise held. |

None of these showed a wrong answer, or a lost or doubled row. The two bugs above that lost rows needed no fault, only a sequence of
statements that no client sent. So the check is strong on faults, and only as wide as its clients' SQL.

Two things are left open. A `load` waited for over 90 s on a node that had lost power, probably because nothing probes
a silent connection. And two pairs that were joined through a fifth node kept their epochs in the last run, but not in
an earlier one. That may depend on where the replicas are, so it stays a stated limit.

### Faults on separate machines at release 0.1.0

One run of `4ad9eeb`, on five nodes of two cores, with the longest time in which no client saw a new epoch:

| fault | lasted | no epoch for |
|---|---|---|
| One node loses power; gets SIGTERM | 4 s; 6 s | 1.2 s; 0.9 s |
| All lose power, three times | 3 s | 4.1 to 4.9 s |
| All lose power, and one disk is emptied | 3 s | 6.4 s |
| One machine is destroyed, and an empty one takes its place | 51 s | 1.6 s |
| Two clocks jump 2 h ahead, and two 2 h back | 12 s | 0.8 s |
| One disk does 20 operations a second | 12 s | 1.7 s |
| One node is frozen; is cut off (twice); can only send; can only receive | 9 or 10 s each | 1.6 to 1.8 s |
| One link is cut; two pairs are joined only through the fifth node | 12 s each | 1.6 s; 1.7 s |
| Five nodes split into two and three | 9 s | 10.2 s |
| Every node loses 5% of its packets, repeats 5%, reorders 10%, and delays all by 20 to 50 ms | 12 s | 3.1 s |

## Views' lives, changing definitions and names

Release 0.1.0 passed every run above, and still lost data with no node failing. Each of those losses needed a statement that
no client sent, or one that the check excused: a block in doubt was allowed to be half done, and the only view that was suspended
had no expired rows. So the promises were listed a third time, from the manual, before the code behind them was read.

| gap | choice |
|---|---|
| Suspension, replacement and truncation beside expired rows | Eight more views of the streams that the model already follows. One client suspends and replaces them, and anyone reads them. None of that may change an answer, so the exact model judges them unchanged. Most have a join or stored rows, since an aggregate goes on while it is suspended. |
| Whether a replacement must be refused is the engine's to decide. | It is offered another query with the same answer. Refusing passes, and so does keeping the history. |
| Whether a late row reaches the reader of a view with a retention depends on its epoch. | That case has tables of its own, and compares the reader's total before and after. |
| A random client seldom writes just as a frozen node wakes. | Every pause does: it opens a connection, freezes the node, changes the table, sends the write, and wakes the node 0.1 s later. Five ways of writing each leave 1.75 under the new definition, and something else under the old. |
| Faults seldom give `40003`. | Seven writes in a hundred run under a `statement_timeout` of 1 to 64 ms. That gives one or two a second, and also tests that `57014` saves nothing. |
| Names in a backup | The named writes from around the backup's start are sent again after the restore. Their epochs are known, so each must be a repeat, or must not. |
| A block as one epoch | A second connection reads the table, its view and the block's other table every 10 ms during the commit. |
| "Within 3 s" | A probe starts on every node each 0.2 s: connect, write, `FLUSH`, read. The outage is the longest time until a majority of nodes has finished one. Clients' own gaps would not do, as those on the lost node wait out their timeouts. The figure includes up to 0.2 s and a whole probe. |

The test program has a pause that moves in place of its two single pauses.

Against release 0.1.0, one run of 50 s broke 16 checks. Among the new ones were `CurrentDefinitions` (7 times, first by a copy that
held 2.00), `Blocks` (4, by a table that was seen empty), `Recreation` (20), `Retention` (276) and `ExactlyOnce` (62). A second such run did not end within 150 s.

It found three faults in the new code, none of which lost or changed a row:

| found by | what happened | cause | outcome |
|---|---|---|---|
| 9 of the first 21 runs | A read or a resumed subscription at an earlier epoch failed with `XX000`, whatever view it asked for. | Graphs were cached by cohort. One that a node first read after its source had been replaced named the new view, which earlier catalogs lack. | The cache also compares what was rewired. |
| 3 of those 21 | `TRUNCATE` failed with `55000` where it should have run as a `DELETE`. | It chose to fill the views again, and their first row expired before the fill began. | It chooses again after such a refusal. |
| 1 of 65 short runs after that | A `TRUNCATE` of an unrelated table got that `55000`. | Waiting truncations fail together, since the catalog does not know which are of one statement. | The bystander gets `40001`. |

The first idea for the second was to give the views history before the clients start. That would have hidden it, and the third too.

At `e3f4d97`, which has these fixes, 20 more runs kept every promise. Their figures are in [the manual](earlier-figures.md#the-history-check).

## Deferred rows

[Deferral](../docs/views.md#deferred-rows) begins only under a steady load of many rows with repeating keys. The bulk stream has 32 keys,
so no run reached it. A stream of 2,000 keys now does, with eight views and an exact model of its own.

| problem | choice |
|---|---|
| A check of deferral passes if nothing is deferred. | One client reads `tidemark_deferred_rows` about ten times a second. Each fault waits for it, and the report counts what was done while it was above 0. |
| A waiting client starts an early epoch, and one without rows drains the queues. | The stream has clients of its own, which seldom wait, and `--clients 0` leaves the others out. |
| Five whole reads in ten seconds end a view's deferral for five minutes, and so does a subscription. | Large views are read by key, and whole only every 3 s. Subscribers take the small views, views that are made for them, and at the end the last 25 epochs of the large ones. |
| A correction keeps its keys' rows from waiting for 30 s. | Most are of one key: that of the newest write's greatest or least value. |
| The first views packed their results into three integers. That can overflow, and such a view is not deferred. | Views have plain columns, and readers pack them. |

The metric is a sum, so it does not show which views' rows wait.

The runs found nothing. A script of ordinary statements under the same load found two faults, with no node failing:

| what happened | cause |
|---|---|
| A view by key was suspended for good with an internal error, once a view by key and minute had been read whole five times. A `DELETE` then hung. | The two share their letters, which are keyed by the minute. With only the first view deferred, the queue lacked the time column. |
| A view that divided by a sum of zero answered for its other keys, and was `running`, until the group was drained. | Only the drain finished the group. |

The check could not have found the first. Several of its views keep the time column in the queue, whichever of them are deferred.
The engine's seeded tests never deferred one view of a family without the others either. `mixes.rs` among the views' tests now
draws a few views, and changes which are deferred from epoch to epoch. Before the fix, 16 of its first 421 seeds failed.

## Strict errors, and faults on one machine

The check allowed `53100`, `53200`, `53300` and `XX001` at any time, and `55000` for any `CREATE` after any other had been in doubt. Errors of
logins, of preparing a statement and of some clients' own queries were not recorded at all. [The manual](../crates/history/README.md#which-errors-pass) has what passes now.

| problem | choice |
|---|---|
| Deferral was left out, since other clients start early epochs. | Beside them rows still waited at 152 of 335 looks. But a plan that changes every few epochs keeps a queue from starting, and one run waited 90 s in vain. So those clients rest when the wait takes over a second, and only every other fault waits. |
| The large join got `53200` twice in one run, and the window once in another. Alone the join passes at every size up to 4 million rows. | Other statements held up to 57 of the 102 MiB. The manual says that the large query then fails, so three queries may. Making them wait was not tried. |
| The injector kept other disks from forgetting while damage was hidden. | That is undone. |
| Faults of networks, power, clocks and disks needed separate machines. | Namespaces, a loop device and `faketime` for each node. A hung disk is a frozen file system, and a slow one is frozen in turns. |

It found [a small subscription that got `53200`](bugs/small_subscription_runs_out_of_memory.md), and
[a damaged leader that kept its group down](bugs/damaged_leader_keeps_an_empty_replica_waiting.md).

These runs of `scripts/lab-history` are of a release build of `76f32f3`, on 32 cores at a load of about 100. None lost or doubled a row, or gave a wrong answer.

| nodes | faults | acknowledged writes | reads | longest wait for service during a fault | outcome |
|---|---|---|---|---|---|
| 3 | All 16 | 10,905 | 14,790 | 3.6 s | The window's `53200` |
| 5 | All 16 | 8,919 | 11,637 | 4.2 s | Every promise held. |
| 4 | 27 of power, clocks and disks | 11,167 | 14,922 | 4.3 s | The subscription's `53200` |
| 3, with `--fresh` | 11 | 7,902 | 8,545 | 4.3 s | Through one cut link, the nodes at its ends did not serve for 12.7 s. |

A development build of `e26f901` has the two fixes, and reaches a peer through a third node. Every promise held in all 16 faults on five nodes,
in 27 faults of damaged, empty and older disks, and with `--fresh` in 8 cut links and in all 11 faults. In those two the longest outage was 4.4 s.
The test program took 261 s on two cores that it shared with other work.

## Scenarios

`ALTER`, erasure, schemas, keyed retention and sources had no recorded client.

| problem | choice |
|---|---|
| The exact model knows fixed tables, and each write's epoch. A definition's epoch cannot be read. | One client takes a script's steps in turn, so a read must show one of the states between the last step that had returned and the last that had begun. |
| A step in doubt may still run when its node wakes, so sending it again proves nothing. | The scenario goes on only if a read shows its effect. |
| Steps in turn meet no racing write. | A second client adds rows that no step touches. Their count must lie between those acknowledged and those sent. |
| Under dense faults a short run may finish no scenario. | Each kind that has not ended is played after the load. |

| planted bug | caught by |
|---|---|
| A rename or drop forgets the table's defaults | `Alterations`, 5 times in 29 faults |
| Erasure does not subtract the rows that are left | `Erasure`, 32 times in that run |
| The path's first schema is skipped | `Schemas`, 51 times |
| A write whose key has expired is accepted | `KeyedRetention`, 30 times |
| A `HoldClock` never ends | `KeyedRetention`, 3 times in 13 faults |
| A region does not compare a source's offsets | **Nothing** in three runs, then `Sources` in one run of two, with five faults each |

The last needs a node that wakes with records in hand, and a scenario was over before that. A source now has a client of its own, and lives for a minute.

They found [one needless error](bugs/block_cannot_drop_a_view_that_is_being_filled.md).

## Known faults of other engines

Each of these has shipped in a system like this one.

| fault | test |
|---|---|
| A start position that does not advance; equal writes taken for retries | `equal_writes_each_count_once` (views), `each_clause_of_the_rule_refuses` (meta) |
| A range's end is off by one | `a_pin_is_capped_and_never_returns_less_than_its_range`, `slices_of_segments_and_of_the_tail_give_each_row_once` (storage) |
| A retry after a lost reply doubles a view | `write_names.slt`; the load of `crashes.rs` sends every fifth write again |
| Writes are lost while a view is replaced | `views_are_replaced_truncated_and_dropped_under_load` (crashes) |
| A sum never returns to NULL; a float sum drifts | `a_sum_returns_to_null_and_a_float_sum_does_not_drift` (views) |
| A deposed coordinator commits | `a_superseded_attempt_is_refused_and_a_repeat_is_harmless` (meta); the simulator's stale commits |
| Epochs slower than their interval lag without bound | `epochs_that_outlast_their_interval_widen_and_do_not_queue` (crashes) |
| A backfill never catches up | `a_fill_ends_however_slow_its_epochs_are`, `a_view_whose_plan_or_history_fails_every_attempt_is_given_up_and_says_why` (meta) |
| One view's overflow stops all | `an_overflow_stops_only_its_view_and_heals` (views), `view_life.slt` |
| A view cannot be dropped while epochs fail | `a_view_can_be_dropped_while_it_fails_every_attempt` (meta), `a_bug_in_an_operator_can_be_laid_on_its_views_alone` (dataflow) |
| A gap after only the coordinator restarts | the simulator's crashes; `killing_each_node_in_turn_loses_and_doubles_nothing`, `a_fill_and_a_replacement_survive_the_death_of_every_node` (crashes) |
| Compaction breaks the chain of changes | `scans_that_race_flushes_and_merges_see_each_row_once`, `a_scan_sees_exactly_the_writes_up_to_its_end` (storage) |

## Release 0.3.0

### Tests that failed on a busy machine

The history, healing, crashes and Kafka tests ran over and over for an hour, on 32 cores at a load of 60 to 260. Four of 246 runs failed.
The first row below is from before that hour, and the two on splits are from other runs.

| what failed | cause | outcome |
|---|---|---|
| `DROP SCHEMA ... CASCADE` got `2BP01`. | The record shows a `CREATE TABLE` in doubt as the coordinator died. | [Fixed](bugs/cascade_asks_for_cascade.md). |
| A new coordinator did not stay. | It was starved, and gave way as it must. | The test allows that if the kernel's counts confirm it. Its first version believed the node's log, which a false alarm would have written too. |
| Partitions did not split within 90 s, in `scripts/all-faults`. | A split waits for suspended views. Faults had cut four clients' scripts short between `SUSPEND` and `RESUME`. | Such a client drops its views. |
| The same wait took 42 s, with nothing left suspended. | The view that divides by zero does so until a transfer happens to touch its account. | After 20 s of a split, clients suspend nothing, and mend that view. |
| Three waits of 90 s ran out: for a scenario, for corrections and moves, and for a source. | Probably the shared disk, whose syncs took 1 to 3 s each time. | Left as they are. |

### What the history check lacks

| script | what it does |
|---|---|
| `scripts/lab-large` | Spools inserts and keyed updates, and corrects a stream while its views are backfilled, under kills, pauses, partitions and power cuts. Every total is known, since each write is named and sent until it succeeds. |
| `scripts/lab-fan-in` | Freezes the receiver of a real query for 30 s, be it the gateway or a window's worker. Or it drops all that the receiver sends, and then resets its connections, since TCP would otherwise send the lost acknowledgements again. |

The new types and statements were also compared with PostgreSQL 15 in over 450 views and their queries: fresh, expired, cold, backfilled, corrected, truncated, after kills and restored.
No view or query gave a wrong answer. `export` and `load` turned JSON's `null` into NULL, and `load` refused infinite times and `24:00` in Parquet. Both are fixed.

### The check of the first candidate

A release build of `6c5dd71c`, on 32 cores at a load of about 100. The clusters' folders and disk images were in memory. Each run was made once.
**No run lost or doubled a row, gave a wrong answer or lost its service. But `scripts/all-faults` failed at each size,** on one error in each of four runs.

| nodes | faults | acknowledged writes | reads | longest time with no new epoch | outcome |
|---|---|---|---|---|---|
| 3 | 18 by signals | 13,854 | 16,818 | 7.3 s | Every promise held. |
| 3 | 16 in the lab | 12,370 | 16,227 | 2.8 s | One `53100` |
| 5 | 18 by signals | 12,162 | 13,544 | 9.6 s | Every promise held. |
| 5 | 16 in the lab | 13,218 | 16,227 | 8.7 s | One `53100` |
| 24 | 18 by signals | 18,350 | 19,352 | 3.0 s | One `53200` |
| 24 | 16 in the lab | 11,259 | 12,641 | 8.7 s | One `55000` |

| error | what happened | state then |
|---|---|---|
| `53100` | A large query failed while one node's disk was full. A sort that spills does so every time. | A [known issue](../README.md#known-issues) |
| `53200` | A query with a join of two streams found its node's memory for queries taken. The check allows that only to the three largest queries. | Open. The manual allows it. |
| `55000` | While all clocks were wrong, an insert was refused whose rows would have expired at once. | The [manual](../docs/operations.md#clocks) says so, and the check does not yet allow it. |

| other check | outcome |
|---|---|
| `scripts/lab-fan-in`, on 24 nodes | All four answers were right at the first try. Of 1,018 blocks, 38 were sent again and 4 came twice. |
| `scripts/lab-large` | 143 spooled inserts, 39 rewrites of a keyed table, 408 corrections and 102 backfills were right through 19 faults. |
| The examples of 0.2.0's 39 pages | They work, but for one that shows `RETURNING` being refused. |
| 162 scripts of earlier bugs | 157 hold. Four expect what has since changed on purpose: a fence after `recover`, a view's clock that stands still, `22026` for a Flight ingest, and a backup's claim. The first and last hold once they allow for that. **One shows a bug:** a spooled write of one column of 1,600 took a node of `512MiB` to 687 MiB. |

Five more scripts need a build of 0.1.0, and were not run.

### What changed after it

| finding | change |
|---|---|
| `53100` | [A task that meets a full disk goes to another node](bugs/spill_fails_on_one_full_disk.md). A final sort on the gateway still fails. |
| `53200` | [A query that holds little is tried again for 10 s](bugs/modest_query_is_crowded_out.md). |
| `55000` | The check was wrong. It now allows that message for an insert, from when all clocks jump until `now()` is right and every node serves. The next fault waits for that. |
| `MERGE` had met no fault. | A third of six kinds of keyed change go by `MERGE`, and the same model judges them. A run of 156 s saved 79. No bug was planted to show that it would be caught. |

While those were tested, `kills_and_pauses` failed once, because a node vanished with no line in its log. `up` reported SIGHUP. The node was frozen just as the shell
that had started the test ended, and the kernel sends that signal to an orphaned process group with a stopped member. Under a shell that stayed, the test passed twice.

### The check of the release candidate

A release build of `345d2f6a`, on 32 cores at a load of up to 290, with folders and disk images in memory. Each run was made once.
**No run lost or doubled a row, gave a wrong answer or lost its service. `scripts/all-faults` passed on 5 and 24 nodes, and failed on 3,** on a wrong SQLSTATE.

| nodes | faults | acknowledged writes | reads | longest time with no new epoch | outcome |
|---|---|---|---|---|---|
| 3 | 18 by signals | 11,987 | 10,986 | 7.4 s | Every promise held. |
| 3 | 16 in the lab | 10,798 | 12,292 | 6.6 s | One insert got `22003` three times. |
| 5 | 18 by signals | 12,840 | 15,238 | 3.7 s | Every promise held. |
| 5 | 16 in the lab | 13,748 | 18,161 | 6.6 s | Every promise held. |
| 24 | 18 by signals | 14,959 | 13,672 | 5.2 s | Every promise held. |
| 24 | 16 in the lab | 12,151 | 12,107 | 8.1 s | Every promise held. |

That insert went to a node that was cut off, and [had missed the widening of its column](bugs/cut_off_node_refuses_by_an_old_definition.md). That `22003` has since been fixed.

The three largest queries still got `53200` five times, which the check allows. One of them had been tried again for 10 s, while other statements held its node's memory.

| other check | outcome |
|---|---|
| `scripts/lab-fan-in`, on 24 nodes | All four answers were right at the first try. Of 1,227 blocks, 41 were sent again and 15 came twice. |
| `scripts/lab-large` | Every total was right through 19 faults, with 200 corrections and 60 backfills. |
| The demo | All 150 views matched the 1.5 million rows of input. |
| The examples of 0.2.0's 39 pages | They work, but for one that shows `RETURNING` being refused. |
| 162 scripts of earlier bugs | 158 hold, with the spooled write of one column of 1,600. The same four as before expect what has changed on purpose. |

The five scripts that need a build of 0.1.0 were again not run.

### The last check

A release build of `aec89a32`, which has that fix, on 16 cores of a machine at a load of up to 296, with folders in memory. Each run was made once.
**`scripts/all-faults` passed on 3, 5 and 24 nodes: every promise held.** The demo's 150 views matched their input. The other checks above were not repeated.

| nodes | faults | acknowledged writes | reads | longest time with no new epoch |
|---|---|---|---|---|
| 3 | 18 by signals | 14,273 | 13,918 | 7.2 s |
| 3 | 16 in the lab | 10,303 | 11,524 | 5.7 s |
| 5 | 18 by signals | 13,412 | 17,928 | 3.7 s |
| 5 | 16 in the lab | 15,585 | 21,753 | 8.5 s |
| 24 | 18 by signals | 16,706 | 15,550 | 2.4 s |
| 24 | 16 in the lab | 11,355 | 11,432 | 10.3 s |

The check meets the `22003` only by chance, so we also cut off each of three nodes in turn, and sent it the wide value just after the `ALTER` and 4 s later.
All six inserts got `22003` before the fix, and `57P03` after it.

**Withdrawn.** The change that moved spills and waited for memory (`8ff30c65`) was taken back with its tests, after the last check: in one CI run of four, the moved window got `53200`. Both are back with their tests, since [the cause was found](bugs/spill_fails_on_one_full_disk.md).
