# Build time

**The problem.** A one-line edit in `gateway` cost 513 CPU-seconds, and each `cargo test -p` compiled DataFusion again. A cold release build
took 690 s and 129 CPU-minutes, and cold CI 39 minutes. A review of 0.2.0 measured the builds, and tried the first two changes below.
The other figures are from a 32-core machine that was busy with other builds, so CPU time says more than wall time.

| change | what it gains by itself |
|---|---|
| `gateway` is not optimized in development builds | 513 CPU-seconds for an edit became 26. |
| The bodies of `async_trait` methods are plain functions | Type-checking `gateway` went from 90 CPU-seconds to 11, `query` from 48 to 11, and `node` from 30 to 12. |
| `sql`, `node`, `query` and the binary are not optimized either | Not measured apart. |
| The crate `features` | Eight commands that differed in the features of some 40 libraries now share one build. |
| `raft-engine` and `bitpacking` without their default features | An interpreter is no longer built. Not timed. |
| CI runs test programs side by side with nextest, and its other steps too | See below. |

With all of them, changing a constant in `gateway` and linking its tests took 11.0, 10.6 and 9.8 s, and about 20 CPU-seconds.
A larger edit there took 55 s to reach the binary. An edit in `catalog` still rebuilds nearly everything, in one to two minutes.

A cold run of CI took 911 s, of which the build took 431 beside another build. Its system packages and crates were already downloaded.

**A cold release build gained little.** On a quiet machine, one run each, 0.2.0 took 594 s and 111 CPU-minutes, and this 494 s and 104. The aim was half.

## What went wrong

- **The allocator was in the binary.** With that unoptimized, every allocation of every crate was slow. The first whole run passed, and in the next,
  on a busier machine, six tests gave up while 150 views were created. A profile showed it. In a crate of its own the demo took 92 CPU-seconds of user time, against 116.
- **`views` is optimized again.** It gains the demo little (87 against 92), but its tests recompute every view from nothing, and the longest took 223 s.
  Unoptimized, its planner also overflowed a test thread's stack on 190 joins. That test now has a node's stack.

## Options not taken

- **`cargo hakari`** makes every crate depend on the crate of features, so `base` would wait for Arrow. Ours is a dependency of `sql` alone, and
  `scripts/check-features` fails CI when it falls behind. The crates below `sql` still build their own few small libraries under `-p`.
- **Cargo's own `feature-unification`** is not stable.
- **Leaving the install check and the open bugs to releases.** They run beside other steps or take about a minute, so no check was dropped.
- **DataFusion 56** is not tried yet. In a cold build of 390 s, `datafusion-catalog` and `datafusion` took 72 and 92 s, one after the other and mostly on one core.
  That is the same cost of `async_trait`, which that release mends, and it is most of what is left.

## One queue for CI

CI took 2,141 s in five stages, each of which waited for its slowest step. Its steps now come from one table, each with the cores that it keeps busy, and start as soon as those are free (`scripts/step_queue.py`).
The tests of Kafka have three brokers. The builds of earlier releases are kept by commit. The tests of archives had waited for each other's fixed addresses, and as root most now get a loopback of their own.

One run on 32 cores, with the dependencies already built and 0.3.0 cached, took about 1,100 s. A second build ran beside its last third. The changes were not timed apart.

| step | seconds | CPU-seconds |
|---|---|---|
| Building our crates and their tests | 123 | 2,094 |
| 1,846 tests | 887 | 8,262 |
| The two rolling upgrades | 502, 573 | 3,506 |
| The bugs' scripts | 305 | 1,618 |
| Three more builds: the install, 0.4.0 and the made-up release | 186 to 212 | 1,935 |
| Real clients | 517 | 467 |
| Kafka, in thirds | 173, 211; one did not start | 255 |

**The aim of 20 minutes from cold is not shown.** The steps need about 20,000 CPU-seconds, which is over ten minutes of all 32 cores. DataFusion adds about seven minutes in which most cores idle.
Next to try are optimized builds for the upgrades, and installing the clients' tools while DataFusion builds.

Three brokers that start together lost one, most likely to a port that two had chosen. Each now locks a block of ports.

## The profile `quick`

It is `release` with incremental compilation. It was used on a machine with a load of 60 to 200, so the aim of two minutes from an edit to a benchmark has no fair figure yet.
Its cache takes 3 GB, and that of a development build with tests 6 to 8 GB.
