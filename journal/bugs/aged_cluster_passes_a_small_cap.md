# An aged cluster passes a `--memory` of `256MiB`

**Found by.** A run of the benchmark with `--profile aged`, by a model.

**How it shows.** With 150 views and about a gigabyte of state, a node peaks at about 300 MiB. That cap is half of what is advised. No answer was wrong.

**Cause.** The structs and indexes of history's layers stay in memory when their rows have left it. About 60 MiB also lie free inside the allocator.

**Attempts.** [Four changes](../ageing.md#an-aged-cluster-with-little-memory) took the peak from 325 to 300 MiB. A step that keeps only its layers' places in the log was not built.

**Open.** It has no script, as a gigabyte of state is too heavy for one. The benchmark shows it.
