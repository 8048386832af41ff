# A minute after an upgrade, no write was ever saved again

**Found by.** An independent test of upgrades, run by a model.

**How it showed.** A cluster of 0.2.0 that had been taking small inserts was upgraded to 0.3.0, and left idle for a minute. From then on every
write got `40001 writes are arriving faster than they can be flushed`. `tidemark_unflushed_bytes` was 1.8e19, a restart did not help, and `status` said healthy.

**Cause.** A region's checkpoint stores the size of its unflushed writes, which counted `size_of::<Part>()`. A new variant of `Op` took that from 64 bytes
to 72. Flushing the old writes then subtracted more than they had added, and the size passed below zero. The next checkpoint stored that.

**Fix.** The size is counted again whenever a checkpoint is opened, which also frees a cluster that is stuck. A part counts 72 bytes, whatever it takes in memory,
since a node that goes back to 0.3.0 believes the stored size. No other stored number comes from `size_of`.

`status` now names a node that has turned all writes away for 5 s, for as long as it would turn away the next. Until an upgrade from format 4 is finished,
it knows that only of the node that answers.

**Cost.** One pass over the unflushed writes as a checkpoint opens, and a byte in each node's report.

**Tests.** `the_size_in_a_checkpoint_is_counted_again` in `storage/src/tail.rs` opens checkpoints with the sizes of 0.3.0, of 0.2.0 and of a stuck cluster.
`every_node_reports_one_that_saves_no_writes` is in `node/src/status.rs`. Neither was run without its fix. By hand, a cluster that the released 0.2.0 and 0.3.0 had left stuck saved a row once it ran this build. The rolling upgrade in CI now ends with an idle cluster that is restarted and written to.
