# What format 3's fixes cost

Each file in [bugs/](bugs) has its own fix's cost, mostly unmeasured. Together they were compared with the last commit of format 2, on a
32-core AMD EPYC that ran nothing else, in alternating runs of release builds:

```sh
tidemark bench --profile dense --seconds 45
```

| commit | freshness p99, s | CPU-s for a million rows |
|---|---|---|
| 8ad98c4 | 0.83, 0.33, 0.31 | 3.96, 3.87, 3.65 |
| bb5251f | 0.32, 0.46, 0.62 | 3.95, 3.78, 3.79 |

All six runs were valid. CPU is the same. The median p99 is 40% worse, but lies within the earlier commit's range, so three short
runs do not settle it. Nothing was tuned. TPC-H has not been timed since [the optimizer's rules were cut](optimizer-rules.md).
