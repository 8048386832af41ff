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

The worst sample of these short runs was 5.3 s. [What the fixes cost as a whole](../cost-of-fixes.md) has the runs against 8ad98c4.
Keeping the log for the length of the history would write nothing twice, and was not tried.

**Test.** `history_of_any_size_outlasts_a_restart_and_a_rebuild` in `state`.
