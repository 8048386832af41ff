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
