# A source misplaced fields after `ALTER TABLE`

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** After a rename, or the addition or drop of a lookalike, a field was left out or filled another column.

**Cause.** A name was either exact or alike, and two alike names counted as none.

**Fix.** Names have a distance, and a tie rejects the record. An `ALTER` that would move a field to another existing column is refused.

**Other ways.** Remembering dropped names would leave `kwh` empty once it had replaced `"Kwh"`. The first version missed a lone `ADD COLUMN`, which has a path of its own.

**Cost.** Such an `ALTER` needs the source dropped first. A column that takes the name of a field which filled none gets that field, even beside its former one: that is also how a user connects the two.

**Test.** `an_alter_that_would_move_a_field_is_refused` (`tests/kafka/fields.rs`). It was seen to fail without the fix. `no_alter_that_is_allowed_takes_a_field_from_its_column` (`ingest/src/records/tests/crossed.rs`) tries sequences of three steps.
