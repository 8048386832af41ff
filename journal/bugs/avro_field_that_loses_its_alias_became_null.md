# An Avro field that lost its alias became NULL

**Found by** reproducing a tester's lead, that a field which is renamed over two versions of its schema becomes NULL. Both were run by a model.

**How it showed.** One version renamed `kwh` to `energy` with an alias, and the next dropped the alias. From then on the column was NULL, and the source said `running`.

**Cause.** [The comparison of versions](renamed_avro_field_no_longer_stops.md) looked for a new name without a column, and `energy` was not new.

**Fix.** A field counts unless it had no column in the earlier version either.

**Limit.** One version may add `energy` without an alias, and another drop `kwh`. Those are the very schemas of a producer that adds one field and later retires another, which must stop nothing. The dropped field's column is NULL, and the manual says to give an alias.

**Test.** `a_schema_that_drops_the_alias_by_which_a_field_filled_a_column_stops_the_source` (`tests/kafka/versions.rs`). It was seen to fail without the fix.
