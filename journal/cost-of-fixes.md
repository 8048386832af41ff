# What the fixes cost

Each file in [bugs/](bugs) has its own fix's cost, mostly unmeasured. Together they were compared with 8ad98c4, the last commit of format 2, in
alternating runs of release builds on 32-core machines that ran nothing else. Nothing was tuned, and no run is left out.

## Five minutes of `dense`

`tidemark bench --profile dense --seconds 300`, with three nodes on one disk of an AMD EPYC, in this order. The benchmark leaves `epoch_history` at
its default of one minute, and files stay about two minutes more, so these runs fill the history and the short ones do not.

| commit | verdict | freshness p50, p99, maximum, s | write p99, s | CPU-s for a million rows | a node's peak, GiB | disk: peak, at the end, free then, GiB |
|---|---|---|---|---|---|---|
| 8ad98c4 | none | maximum at least 1.61 | | | | 41, 31, 47 |
| 0cf217b | none | maximum at least 3.68 | | | | 54, 39, 40 |
| 8ad98c4 | valid, 150 views right | 0.22, 2.31, 3.14 | 0.59 | 3.57 | 6.9 | 39, 32, 47 |
| 0cf217b | valid, 150 views right | 0.39, **4.19, 5.31** | 1.11 | 3.31 | 4.9 | 53, 41, 38 |
| 8ad98c4 | none | maximum at least 5.54 | | | | 40, 31, 48 |
| 0cf217b | valid, 150 views right | 0.50, **7.75, 9.20** | 1.84 | 3.37 | 4.9 | 53, 39, 40 |

We allowed a run 378 s, which was too little: the final check takes a minute. Three runs finished their load and were stopped in the check. Their
freshness is from the progress lines of the last 50 s, so it is unknown whether they stayed within 10 s.

The two whole runs of 0cf217b did, one barely. Its worst sample came between 60 and 90 s, and neither grew steadily worse. In that run the virtual
CPUs waited 131 s for their host, against 10 to 16 s in the others. It and the first run of 0cf217b logged syncs of over a second.
8ad98c4 too was less fresh than in short runs, so not all of the delay is the fixes'. Five minutes with faults were not run.

## Short runs of `dense`

`tidemark bench --profile dense --seconds 45` on an AMD EPYC, before [checkpoints kept all history](bugs/kp1_rolling_restart_loses_history.md):

| commit | freshness p99, s | CPU-s for a million rows |
|---|---|---|
| 8ad98c4 | 0.83, 0.33, 0.31 | 3.96, 3.87, 3.65 |
| bb5251f | 0.32, 0.46, 0.62 | 3.95, 3.78, 3.79 |

All six runs were valid. CPU is the same. The median p99 is 40% worse, but lies within the earlier commit's range.

e4173d5 has that fix too. Every run was valid, with 150 views right. Disk is that of all three nodes at the end.

| | freshness p99, s | maximum, s | CPU-s for a million rows | disk, GiB |
|---|---|---|---|---|
| 45 s, 8ad98c4 | 0.73, 0.39, 0.59 | 1.01, 0.57, 0.69 | 3.83, 3.81, 3.67 | 11.8, 11.7, 12.0 |
| 45 s, e4173d5 | 4.24, 2.05, 2.94 | 4.62, 2.46, 3.24 | 3.41, 3.29, 3.35 | 17.0, 16.6, 16.2 |
| 90 s of rolling restarts, 8ad98c4 | 3.16, 0.63, 1.98 | 3.58, 1.19, 2.45 | 3.42, 3.97, 3.57 | 16.6, 15.7, 14.6 |
| 90 s of rolling restarts, e4173d5 | 4.76, 3.14, 2.89 | 5.66, 3.90, 3.50 | 3.72, 3.66, 3.59 | 29.9, 31.0, 30.4 |

7669b0e4 has the later fixes too. All six runs of 45 s were valid, with 150 views right.

| commit | freshness p50, s | p99, s | maximum, s | CPU-s for a million rows | disk, GiB |
|---|---|---|---|---|---|
| 8ad98c4 | 0.27, 0.17, 0.22 | 0.72, 0.25, 0.36 | 1.05, 0.30, 0.49 | 3.79, 3.56, 3.97 | 12.2, 12.5, 11.9 |
| 7669b0e4 | 0.21, 0.23, 0.22 | 0.52, **4.40**, 0.40 | 0.84, **4.65**, 0.46 | 3.83, 3.51, 3.80 | 16.9, 16.3, 17.2 |

CPU and the median p50 are the same, and disk is 38% more. The median p99 is 46% worse, but lies within the earlier commit's range.
One run's p99 lies far outside it, and we did not look for the cause. Three runs cannot say how often that happens.

## TPC-H

`scripts/tpch --scale 10 --away --memory 16GiB --settle 30 --rivals` on an AMD EPYC. 1b2ee10 is after [the optimizer's rules were cut](optimizer-rules.md).

| commit | seconds for all 22 | CPU-s a round | query 16, ms |
|---|---|---|---|
| 8ad98c4 | 5.64, 5.24, 5.02 | 100.5, 95.2, 91.8 | 165, 150, 139 |
| 1b2ee10 | 5.41, 5.09, 5.36 | 97.7, 93.1, 97.2 | 176, 174, 200 |

All 22 answers were right in each run. The median time and CPU are 2% higher, within the earlier commit's range. Only query 16 was slower by over 6% in every run.

## The fixes after 0.2.0

`tidemark bench --profile dense --seconds 45` on a quiet 32-core AMD EPYC, alternating, with the rules for late changes, `recover`, texts, clocks and retentions in.

| run | 0.2.0: p99, worst | CPU | with the fixes: p99, worst | CPU |
|---|---|---|---|---|
| 1 | 0.95 s, 1.14 s | 4.18 | 3.37 s, 3.82 s | 3.80 |
| 2 | 3.00 s, 3.30 s | 3.39 | 0.52 s, 0.67 s | 3.83 |
| 3 | 5.01 s, 5.45 s; not valid, as its backlog of writes grew | 3.28 | 0.75 s, 0.98 s | 3.69 |

The ranges overlap, so this shows no difference. The median CPU for a million rows is 12% higher, which longer runs should check.

## The fixes after 0.3.0

`tidemark bench --profile dense --seconds 120` on a quiet 32-core AMD EPYC, with release builds in this order. Every run was valid, with 150 views right.

| commit | freshness p50, p99, maximum, s | write p99, s | scan p95, s | CPU-s for a million rows | a node's peak, MiB |
|---|---|---|---|---|---|
| 9dd40edf | 0.22, 1.25, 1.65 | 0.21 | 0.80 | 3.41 | 4,359 |
| f0729bbb | 0.17, 0.56, 0.71 | 0.09 | 1.02 | 3.31 | 4,986 |
| 9dd40edf | 0.17, 0.40, 0.74 | 0.07 | 0.67 | 3.41 | 4,502 |
| f0729bbb | 0.19, 0.95, 1.47 | 0.16 | 0.78 | 3.41 | 4,716 |
| 9dd40edf | 0.17, 0.29, 0.37 | 0.04 | 0.71 | 3.57 | 4,307 |
| f0729bbb | 0.17, 0.29, 0.39 | 0.04 | 0.68 | 3.47 | 4,294 |

The median CPU is the same. The median p99 is 41% worse, but lies within the earlier commit's range. The median peak of memory is 8% higher, and lies outside it. We did not look for the cause.

### Release 0.4.0

The same again, with 017ce370. Only a few fixes of `load`, sources, upgrades and replacements came after it. Every run was valid.

| commit | freshness p50, p99, maximum, s | write p99, s | scan p95, s | CPU-s for a million rows | a node's peak, MiB |
|---|---|---|---|---|---|
| 9dd40edf | 0.19, 1.00, 1.43 | 0.05 | 0.72 | 3.66 | 4,290 |
| 017ce370 | 0.18, 0.41, 0.59 | 0.05 | 0.84 | 3.76 | 4,352 |
| 9dd40edf | 0.18, 0.41, 0.67 | 0.05 | 0.84 | 3.67 | 4,294 |
| 017ce370 | 0.16, 0.28, 0.38 | 0.04 | 0.66 | 3.40 | 4,446 |
| 9dd40edf | 0.16, 0.26, 0.35 | 0.04 | 0.69 | 3.32 | 4,324 |
| 017ce370 | 0.16, 0.28, 0.37 | 0.04 | 0.77 | 3.43 | 4,299 |

These runs have no faults, and the time to recover from one was not compared. In availability, the fixes cost the new refusals and stops that [the changelog](../CHANGELOG.md#what-can-break-a-program-of-030) lists.
