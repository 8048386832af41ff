# Hubs, fewer stages and fewer round trips

## The problem

At 600 nodes an owner computed for 31 ms of an epoch, and waited 108 for the others in six exchanges. With zones 20 ms apart it waited 371.
Every small parcel went through one forwarder, so it mostly crossed between zones twice. [The table](time-at-full-size.md) has the rest.

## How it was measured

One machine ran 51 nodes with 24 partitions, on eight cores that compilers were using too. Each zone was a network namespace, and a program passed their packets with a delay.
Data lay in memory, and each sync was made to take 2 ms. The load was 8,000 rows a second from 400 producers under six of the Halvard views, for about 25 s. Every run below was valid.
**They are single runs, and the same build took 243 ms for an epoch at one time and 362 at another.** So only neighbouring runs compare. The rig ranks round trips, and says nothing of CPU or of tails.

| zones 20 ms apart, medians in ms | readers | six exchanges | epoch, after its first record | freshness p50; p99 |
|---|---|---|---|---|
| The start | 105 | | 363 | 858; 1,419 |
| Pulls that expect last time's size and ride along, and summed digests | 79 | 160 | 293 | 635; 1,072 |
| And a hub in each zone | 82 | 106 | 243 | 590; 1,057 |

The first step has three changes, with no run of their own, and some of its gain may be the machine's.

## What was built

- **A hub for each group of owners.** A small parcel takes three hops and not two, but only one crosses zones. An exchange took 17 ms in place of 26, where one crossing is 10.
  By the fleet's figures the two are even where zones are near. That was not measured.
- **Readers send through hubs above 48 owners.** A run with 51 owners was valid, and no attempt failed. Its gain was not measured.
- **A digest that adds up.** Each owner used to receive, sort and hash all 12,000 pins. A range now counts as the difference of two hashes, so a reader sends eight bytes, and a range may be cut anywhere.
- **Each exchange is opened just before the Ends of the last one leave,** and its Pulls go along. The forwarder had sent 150 packets of Pulls before it began its own first stage.
- **An input pulls twice what it got last time.** A parcel over 256 KiB had cost a further round trip.

| weighed, and not built | why |
|---|---|
| A grid, in which each owner passes on for its row | Every slow machine would be in the path twice. |
| A forwarder for each zone that all owners send to | Two hops, but it still hears from every owner. |
| All owners in the coordinator's zone | No exchange would cross at all. But a partition then has one candidate and not three, which is the wrong trade where zones are near. It needs a measure of the zones' distance. |

## Four stages and not seven

Three of Halvard's stages move a rollup's dimension and repair its lost extremes, and are needed once in five seconds.
We had planned to have the readers' Ends tell which tables were written. It was simpler to let any partition object in the first stage, by a letter to all: that also covers its own backlogs and a new plan.

**A wrong guess.** The first version saved one stage and not three, which the recorded phases showed at once. Most dimensions are a join of two tables, and we had taken only joins that views read from as still.
A test now holds the Halvard views to four stages.

On the rig, whose six views need three stages, 50 of 53 epochs took the short schedule. Beside a run without it, the exchanges took 42 ms in place of 93, and the epoch 185 in place of 216.
**Freshness showed no gain:** its p50 was 545 ms against 532, and its p99 1,069 against 1,222. The machine was busier during the short run, whose readers and reads were slower too.

An epoch that changes a dimension still has seven stages, and that is one in 20 to 50. So the 99th percentile gains only from the epoch before it.

## Bugs planted in the simulator

| bug | found by |
|---|---|
| A hub drops what other hubs sent | `ExactlyOnce`, in 3 of 12 seeds |
| A hub does not add up the digests | **Nothing, in 50 seeds.** The commit rule refuses the attempt, and the next goes without hubs. No check counts failed attempts. |
