# A node reported deferred rows of partitions that it no longer owned

**Found by.** A test of the metrics under faults, run by a model.

**Cause.** A node forgot what it remembered of a partition only when it next had a part in an epoch.

**Fix.** `tidemark_deferred_rows` leaves out what is older than the last epoch that the node knows of.

**Test.** `a_partition_counts_only_until_an_epoch_is_committed_by_another_owner`.
