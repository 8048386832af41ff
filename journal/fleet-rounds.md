# Where a large cluster's epoch waits

## The question for real machines

At 600 nodes, 0.2.0 had a median epoch of 364 ms and a p99 freshness of 1.36 s, though no node used half a core. Which steps is that time in?
One shared machine cannot say: 54 nodes on 12 of its cores took 1.6 s for an epoch at a tenth of the rate, nearly all of it in waits for a core.
The tails of 600 sources, 24 readers and 24 owners at the full rate need the full size. The same run asks whether [witnesses](witnesses.md) end the 37 s stop after two faults.

## The first run

It was of `9f808a25`, for 210 s on 150 machines of four cores, and all 150 views were right. Over 95 healthy seconds freshness had a p50 of 0.70 s and a
p99 of 1.77 s, and the median epoch took 343 ms. These are medians over its 225 epochs, in ms:

| step | the median node | the slowest | floor, at 1 ms a hop |
|---|---|---|---|
| The first record | 6 | | 3 |
| Sharing out 12,000 regions, and calling the readers | 28 | | 2 |
| A reader gathers; combines; sends | 13; 14; 7 | 51; 55; 23 | 2; its CPU; 1 |
| Six stages' own work | 34 | 72, stage by stage | its CPU |
| Six exchanges, beyond the slowest owner | 58 | | 12 |
| The last entries' sync | 7 | 24 | 3 |
| Calling the owners, and their answers | 20 | | 1 |
| The commit | 10 | | 3 |

**We had expected rounds of messages, and found slow machines.** One reader was the last in 141 of 227 epochs, and another in 44. They took four times as long as the median
for the same work, and nothing chose readers by their speed. The slowest reader took 122 ms, and the median one 36.

**The p99 came from a remedy.** Twice in those 95 s a machine was seen to limp, and the attempt was given up. Every owner then made its mirrors again, and freshness reached 2 s.

The coordinator's power cut cost 3.1 s. Its successor's zone was cut off 15 s later, which cost **10.3 s**, where 0.2.0 took 37. Of that, 1.8 s were the election, 1.5 the
wait for the silent nodes' reports, 2.4 a cold first epoch, and the rest epochs that were too narrow for the backlog.

## The second question

Do these changes halve the epoch, and end those spikes? Only the same machines can say, since the gain is in their unevenness. The run also restarts the coordinator, and splits the partitions at full size.

| change | aimed at |
|---|---|
| A squad tries another member if its reader is slow, as a partition already did | 85 ms |
| A source is raced after 50 ms, not 150 | The tail of gathering |
| Regions with the same replicas are ranked and sent as one | Most of 28 ms |
| Owners are told of their tasks with the readers. Only the attempt after a failed one waits, and can replace a reader. | A round, and 20 ms |
| An owner pulls from last time's direct senders before the forwarder names them | Two hops in three exchanges |
| Idle nodes plan a settled catalog ahead | The first epoch of a new reader or owner |
| An attempt gets 0.7 s more after a limping machine is sent to rest | The spikes |
| No rest between epochs | A tenth of the period |

## The second run

It was on other machines, for 220 s, and was valid with all views right. **It had 50 partitions, not 24,** since the default had changed in between and we had not noticed.
So the split to 48 was refused, and the owners' rows below compare two things at once. No change has a run of its own.

| healthy | first run | second |
|---|---|---|
| Freshness p50; p99; worst, s | 0.70; 1.77; 2.16 | 0.54; 1.07; 1.40 |
| Median epoch, ms | 343 | 255 |
| Until all readers have answered | 150 | 89 |
| of which the slowest reader; the coordinator | 122; 28 | 77; 12 |
| The median owner's own work | 34 | 21 |
| Its whole time, with its waits | 143 | 135 |
| Attempts given up | 2 | 0 |
| Cores, over the whole run | 82 | 87 |

**The aim of 0.5 s is missed, and so is 0.8.** The readers gained about what we expected. The owners gained next to nothing from having a third of the rows each: every exchange got slower, and
the slowest of 50 is slower than that of 24. Pulling early shows no gain, and neither does calling the owners early, since 50 calls and answers cost more than 24.
The forwarder was judged slow in most windows. It shared the coordinator's machine.

The coordinator's planned restart cost 3.3 s, where it had cost 5.3. Once, three machines limped within two seconds, two attempts were given up, and freshness reached 3.5 s.

These came after that run, and **are not measured at full size:**

- One partition for 24 nodes, so 25 at this size.
- The forwarder is one of the quicker owners.
- A squad's reader takes a thread for each 12,000 rows. The hottest squad has three times the median's.
- A reader decodes the writes of many regions as one batch. It had made a batch for each region, which here is one write of 62 rows.

## What was left after it

- **A failed attempt costs every owner its mirrors.** The next epoch then spent 0.8 s among the owners. That is in every fault's figure. A planned restart could at least hand over between two epochs.
- **Reading the next epoch while the owners compute this one** would take a third off the period. It needs an attempt that rests on one which may yet fail.
- A write takes about 0.14 s of every dashboard's freshness, half of it waiting for its batch.
- The gateway spends 12% of a small write's CPU on copying futures of 30 kB.

## The third question

What sets the p99, now that there are 25 partitions again? A dashboard lacks a write's time, two epochs and its own read, so the p99 follows the slowest tenth of epochs and not the median.
On one machine that tail is waits for a core, which says nothing of 150. The run logs each stage on each owner, and each time that a machine keeps a sleeper waiting.
For part of it the analysts' scan threads get the kernel's idle policy, to see whether they are what delays the epochs.

## The third run

It was of `e93078c7`, for 190 s, and was valid with all views right. Over its 155 healthy seconds freshness had a p50 of 0.43 s, **a p99 of 0.93 s** and a worst of 1.40 s, and the median epoch took 183 ms.
So the changes after the second run took 70 ms off an epoch, most of it probably by going back to 25 partitions. The coordinator's power cut cost 5.7 s, and another zone's loss 15 s later 4.5 s.

These are medians over the 347 epochs from 10 s to 85 s, in ms:

| step | the median node | the slowest | the slowest, in one epoch of a hundred |
|---|---|---|---|
| A reader gathers | 11.5 | 36 | 95 |
| It combines | 4.5 | 15 | 60 |
| It sends | 6.5 | 14 | **258** |
| An owner's own work | 27 | 50 | 185 |
| Its last entries' sync | 7 | 25 | 129 |
| Six exchanges, for the owner that waited least | 24 | | |
| The two records | 13 | | |

- **We had suspected the analysts, and it was the hosts.** The quarter of the seconds with the most scanning had epochs 14 to 22 ms longer than the quarter with the least, under either policy. The idle policy was not kept.
  Its 70 s did have a p99 of 0.76 s, and we nearly credited it with that.
- **One machine was worth about 40 ms.** Its host took 43% of its time away. By chance it was sent to rest from 64 s to 124 s, and epochs then took 160 ms. When it led again they took over 200.
- **Moving a partition's work away from it had not helped,** since the new owner still staged through the leader there, for up to 150 ms.
- **Ten epochs of 750 waited 170 to 370 ms for one reader's parcels to one owner.** Most were from the two largest squads. The sender's kernel counted needless timeouts, so the packets were late and not lost, probably in the machines' tunnel.
- One squad's reader was the coordinator itself, as the others of its few members had been slow.

## The fourth question

What does each of these gain? One run switches them on in turn, through a file that an experimental build reads. It then shortens the writes' batch period, to see what that buys and costs.

| change | aimed at |
|---|---|
| A source's reply travels with its parcels | One of gathering's two round trips |
| Squads have equally many sources, and any idle node reads for one | The slowest reader |
| A machine whose source keeps answering late rests for ten minutes, and dashboards read other replicas | The starved machines |
| A partition's leadership follows its work | The slowest sync |

## The fourth run

It was of `d9ace476` with those changes, for 285 s, and was valid with all views right. **It drew far worse machines:** their hosts took 14% of their time away on average and up to 52%,
where the third run's lost 5% on average. So its figures compare only with each other, and those loosely, since the limping machines changed from phase to phase.

| switched on, in turn | from, s | median epoch, ms | gathering: median reader; slowest | largest squad's bytes over the median's | slowest last sync, ms | freshness p50; p99, s |
|---|---|---|---|---|---|---|
| Nothing | 15 | 469 | 21; 69 | 2.1 | 79 | 1.16; 4.6 |
| The reply with the parcels | 46 | 372 | 19; 60 | 2.3 | 93 | 0.97; 3.0 |
| Even squads | 88 | 372 | 15; 57 | **1.3** | 61 | 1.44; 8.9, from 78 s |
| Resting late sources, and leaderships that follow | 110 | 283 | 12.5; 54 | 1.4 | **23** | 1.06; 15.4 |
| The same, a minute later | 228 | 227 | 11; 38 | 1.3 | 23 | 0.65; 2.3 |

- **The clear gain is the leadership's.** Fourteen of the 25 partitions changed their leader when it was switched on. Only five machines were rested for late sources, as those that limped had used up the twentieth.
- The reply's gain is at most 3 ms for the median reader. The rest of that row is probably the run's warming up.
- **The 15 s were one load machine's.** Its writes got no answer for 15 s, while the other eleven saw at most 1.3 s and epochs went on as usual. It was the one load machine that often kept a sleeper waiting, so we take it that its host starved it.
- At 196 s four machines limped one after another, and each cost an attempt. An attempt is now given up only if it waits for such a node.
- **Our choice of readers had a flaw.** When a squad left a slow machine, the next squad took another node of that machine, and each move displaced further readers. A reader now stays until it is slow, and slowness counts for its whole machine.

**A shorter batch period was not taken.** With 64, 48 and 32 ms the median write took 66, 57 and 48 ms, and the p99 stayed at 190 to 230. The changes of CPU and of freshness were lost in the noise.
A dashboard waits for the slowest write, so that is no evident gain, and [an earlier run](small-writes.md#long-periods) puts the price of 32 ms at about 25 cores.

## The fifth question

Does the release keep its promises at full size? The run is of its ordinary build, with default settings and logging, through three healthy minutes, a rolling restart, and the faults of machines and zones.
A second run on the same machines asks for 10,000,000 rows/s.

## The release's run

[The page of 0.3.0](figures-of-0.3.md#the-fleet) has its figures. **The bar was every case under 10 s and a healthy p99 under 0.8 s. It met the first, and missed the second by a factor of two.** We did not run it again in the hope of better machines.

| single runs, each on other machines | third | fourth, its last minute | the release |
|---|---|---|---|
| Time that the hosts took away: mean; worst machine | 5%; 43% | 14%; 52% over the whole run | 5%; 48% |
| Healthy freshness p50; p99, s | 0.43; 0.93 | 0.65; 2.3 | 0.46; 1.6 |
| Epoch p50; p99, ms | 183; 439 | 226; 616 | 191; 467 |
| The coordinator's power cut; another zone 15 s later, s | 5.7; 4.5 | | 3.6; 4.5 |
| Cores | 86, with its faults | 104 | 88 |

- **The changes that gained within the fourth run show no gain between runs.** We had expected epochs of about 145 ms. The release's machines included older processors, and its run logged no steps, so we cannot say whether the changes or the machines are why.
- **Most of the worse p99 is outside the epochs.** At 20 s, 70 s and 100 s freshness reached 1.6 to 2.3 s while no epoch took over 0.33 s. At 70 s it was one load machine, which kept a sleeper waiting just then.
  The other two showed on several load machines and not on all, so perhaps one gateway stalled. We did not trace them. At 161 s an epoch took 0.79 s. So the bar would be missed without that load machine too.
- Eight machines were rested for late sources, five of them before the load began, and three for limping. No attempt failed while the cluster was healthy.
- **The coordinator's two planned restarts cost no attempt,** and at most 1.4 s, where the second run's cost 3.3. The restarts' worst of 3.5 s was that load machine's again: until the last node was back, the others' p99 stayed under 1.2 s.
- The zone that was cut off alone cost more than the two faults together, 6.3 s against 4.5. We did not look into why.
- **At 10,000,000 rows/s the run was not valid.** That load machine lost 52% of its time, 2.2% of the rows were saved late, and freshness reached 59 s. The views were right, epochs had a p50 of 330 ms, and the nodes used 108 cores.
  The other load machines saw up to 5.7 s between 10 s and 25 s, which we did not trace either.

## What is left

- **Freshness is the age of the oldest missing write among 48,000 a second,** so its tail is that of the worst of 162 machines. Resting takes a machine's leaderships away, but it still takes clients. A resting gateway could send them elsewhere.
- The benchmark cannot tell a stalled load machine from a slow cluster. It should report how late each share sent its writes, and a run should begin by replacing starved load machines.
- Reading the next epoch while the owners compute this one would take about 70 ms off the period. A reader's plan depends on the last epoch's record, so it was not built.
- A write still takes up to 0.1 s of every dashboard's freshness.
