# Sound values of Avro and Debezium were changed or rejected

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** A late timestamp became the next day, a decimal `1234e-2`, and the Base64 of an array its digits. Empty and null nested values were rejected.

**Cause.** Each format had its own list of pairs of types, and elements had none.

**Fix.** Each value and each element goes through [one function](../reading-records.md).

**Cost.** In a new source, Debezium's times and decimals reach a `text` column as PostgreSQL writes them. Avro's bare numbers are refused for an `interval[]`, as they were for an `interval`.

**Test.** `a_value_is_what_copy_gives_for_its_text_however_it_comes` (`ingest/src/records/tests/crossed.rs`). Only the finder's script was seen to fail without the fix.
