# Avro's nested NaN and infinities became `null`

**How it showed.** One record for each of 61 pairs of an Avro type and a column type, written by `fastavro`. An array of `1.5` and infinity
was stored as `[1.5,null]`. Unions of several types, decimals of over 38 digits, and Debezium's `numeric` without a scale were rejected.

**Cause.** Arrow's JSON writer gives `null` for a float that JSON lacks, and knows no unions.

**Fix.** Such floats are strings, as in PostgreSQL. A field's union is read branch by branch, and those decimals by their text.

**Left.** A union of several types inside a nested value, and a recursive schema, still reject their records.

**Test.** `avro_keeps_unions_unscaled_decimals_and_nested_infinities`.
