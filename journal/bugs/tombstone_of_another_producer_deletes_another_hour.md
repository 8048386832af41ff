# A tombstone deleted another hour's row after another producer's record

**Found by** an independent test of the fixes to sources, run by a model.

**How it showed.** One producer sent schemas and another none, to one partition. A tombstone of either removed the row of the next hour, or the last. So it did, as before, if a value had Connect's `Timestamp` and its key Debezium's `MicroTimestamp`.

**Cause.** [An earlier fix](flattened_tombstone_deletes_another_hour.md) read each tombstone as the partition's last row, even if no row had ever differed from its key. It did not count a time that a schema calls UTC.

**Fix.** Each such row's key is read too. The partition remembers a row only if its key has the same number and the other meaning, or cannot be read. It forgets that at a row whose key and value both have the other meaning. Otherwise a tombstone is read by itself.

**What 0.4.0 left.** If one producer's keys differ from its values, and another's keys look the same and do not, the last row decides for both. Their tombstones have the same bytes. `scripts/bugs/open/tombstone_of_another_producer_deletes_another_hour.py` shows it.

**Test.** `a_tombstone_is_read_by_itself_unless_a_row_has_had_its_time_otherwise_than_its_key` (`tests/kafka/formats.rs`). It was seen to fail without the fix.

**Closed.** [A source now declares what its events are](../declared-events.md). A plain source takes no local time for a key, and Debezium's keys need a schema for one. The test is `a_tombstone_that_may_mean_another_hour_deletes_nothing` (`tests/kafka/declarations.rs`).
