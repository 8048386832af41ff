# `recover` left part of a write if the operator took a few minutes

**Found by** a model that traced [the limit of `epoch_history`](recover_lacks_old_versions.md). An independent test had seen the `55000` below.

**How it showed.** With default settings, a survivor missed some seconds of transactions, two nodes were lost, and `recover` ran three minutes later.
A keyed table kept 40 transactions and a stream 37. Writes that also needed a lost table kept their other rows, so sending them again got `55000`,
and the lost table's rows stayed missing. The tables were named.

**Cause.** Epochs had stopped, and the partitions' history with them, but the regions went on flushing by the age of their tails. A flush drops what
sifting needs: keyed rows, the notes of corrections, and which write had which tables.

**Fix.** Once a node has seen no epoch for 10 s more than their interval, a flush by age only saves a checkpoint. One by size is as before, and so
is one on a node that is short of disk space.

**Not taken.** Holding keyed rows for all of `epoch_history`. That would change every running cluster with a long history.

**Cost.** While epochs stand, the tails keep their last minute or two, and write them out with each minute's checkpoint.

**Test.** `no_write_is_flushed_by_age_while_epochs_have_stopped` (storage). It calls the new function, so it was not run without the fix. The two
cases above take minutes, and were run by a script on real processes, with and without it. `a_node_tells_its_regions_when_epochs_stop_and_when_they_go_on` (node) covers the rest.

**Left.** [Writes that fill the tails meanwhile](recover_after_ingest_in_a_stall_keeps_part.md) still force the flush.
