# A NULL at Debezium's origin arrives as its column's default

**Found by** an independent test with Debezium 3.7.1, run by a model.

**How it showed.** The origin had NULL in a column with `DEFAULT 'A'`, and the table got `A`.

**Cause.** Kafka Connect's `JsonConverter` writes the default in place of NULL, unless it has `replace.null.with.default=false`.

**No source can mend it.** The record is byte for byte that of a row with `A`. To stop at every optional field that has a default would stop sound sources. The manual names the setting, with which the finder's table equalled its origin.
