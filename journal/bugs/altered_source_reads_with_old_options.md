# An altered source read with its old options

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** After a change of `time_unit` had returned, 9 of 10 later records got the year 1970 or 58971.

**Cause.** Nodes looked for changes every 200 ms, and a write named only its source's id.

**Fix.** A write is [checked against its definition](../stopping-a-source.md), and `ALTER SOURCE` has all regions refuse older catalogs.

**Cost.** `ALTER SOURCE` logs an entry in every region, and needs all to have a leader.

**Test.** `a_record_that_follows_an_alter_is_read_by_the_new_options` (`tests/kafka/statements.rs`).
