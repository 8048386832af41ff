# A rolling restart under load lost old epochs

**Found by** the history check, and shown on a cluster by an independent test of the promises, run by a model.

**How it showed.** A keyed table took several MB a second, and the three nodes were restarted in turn. An epoch that was 16 s old then gave
`72000`, with an `epoch_history` of five minutes. A rebuilt replica lacked such epochs too.

**Cause.** A checkpoint of view state left the history out if its partition logged over 3 MB/s, or if the history had over 100,000 layers. That spared
the disk, and kept the manifest within one message.

**Fix.** Both exceptions are gone. A manifest is now pulled in chunks like the files, so its size is no limit.

**Rejected.** Saving history only at SIGTERM leaves kills and rebuilds. Saving it while another replica is away leaves power cuts, and
writes a minute of changes at once in the middle of a failover.

**Cost.** A busy partition writes its views' changes a second time, which [was estimated](../archives.md) at 120 MB/s for a node in `dense`. It keeps them
on disk for the length of the history. A replica that is rebuilt, or was away for over 128 MiB of log, copies them all.

These are alternating runs of `tidemark bench --profile dense --seconds 75`, with three nodes on one disk of a 32-core AMD EPYC that ran nothing else. All were valid.
The later commit also has the fixes of the network. Rebuilds and faults were not timed.

| commit | freshness p99, s | write p99, s | view state on disk at the end, GiB | CPU-s for a million rows |
|---|---|---|---|---|
| 11b0300 | 0.66, 0.36, 2.33 | 0.09, 0.07, 0.54 | 7.4, 7.8, 6.9 | 4.16, 4.04, 3.50 |
| e52b0e7 | **4.99, 1.35, 4.83** | **1.93, 0.47, 1.34** | 14.8, 17.3, 14.8 | 3.24, 3.68, 3.24 |

The worst sample was 5.3 s, within the 10 s that dashboards have. Keeping the log for the length of the history would write nothing twice, and was not tried.

**Test.** `history_of_any_size_outlasts_a_restart_and_a_rebuild` in `state`.

**Against 8ad98c4.** `tidemark bench --profile dense`, in three alternating runs of release builds on a 32-core machine that ran nothing else. The other
build is e4173d5, so it has all other fixes too. Every run was valid, with 150 views right. Disk is that of all three nodes at the end.

| | freshness p99, s | maximum, s | CPU-s for a million rows | disk, GiB |
|---|---|---|---|---|
| 45 s, 8ad98c4 | 0.73, 0.39, 0.59 | 1.01, 0.57, 0.69 | 3.83, 3.81, 3.67 | 11.8, 11.7, 12.0 |
| 45 s, e4173d5 | 4.24, 2.05, 2.94 | 4.62, 2.46, 3.24 | 3.41, 3.29, 3.35 | 17.0, 16.6, 16.2 |
| 90 s of rolling restarts, 8ad98c4 | 3.16, 0.63, 1.98 | 3.58, 1.19, 2.45 | 3.42, 3.97, 3.57 | 16.6, 15.7, 14.6 |
| 90 s of rolling restarts, e4173d5 | 4.76, 3.14, 2.89 | 5.66, 3.90, 3.50 | 3.72, 3.66, 3.59 | 29.9, 31.0, 30.4 |

These runs are too short to fill the benchmark's history of five minutes, so longer ones may be worse.
