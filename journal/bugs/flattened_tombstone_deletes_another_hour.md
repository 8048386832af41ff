# A flattened delete removed another hour's row

**Found by** an independent test with Debezium 3.2.0, run by a model.

**How it showed.** The origin's key had a `timestamp`, the table's a `timestamptz`, and the source's zone was Oslo. Only one of key and value had a schema. Each delete kept its own row, and removed that of the next hour. 0.3.0 deleted the right one.

**Cause.** A schema says that the number is a local time, which a new source reads in its zone. Without a schema or an envelope, a number counts as UTC. So one record's key and value meant different rows.

**Fix.** A partition remembers how a row's time was read [if its record's key had it otherwise](tombstone_of_another_producer_deletes_another_hour.md), and a tombstone's is read alike. That is saved with the offset, in the field that tells of quotes for a text key. No table needs both, and the stored type stays as it is.

| other way | why not |
|---|---|
| Read a row's time as its record's key has it | A row with a schema would get a wrong time. |
| Read every bare number in a key as local | Other producers mean UTC. |
| Reject such tombstones | Deleted rows would stay. |

**Limit.** A tombstone that comes before any row of its partition is read by itself, as is one whose key has both a local time and a bare number.

**Cost.** In a zone other than UTC, a write with such tombstones is decoded twice, and so are the keys of rows with such times.

**Test.** `a_tombstone_deletes_its_own_hour_whichever_of_key_and_value_has_a_schema` (`tests/kafka/formats.rs`). Only the finder's script was seen to fail without the fix.
