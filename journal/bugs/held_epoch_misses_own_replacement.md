# A held epoch hid a text's own `CREATE OR REPLACE`

**Found by.** An independent test of the core, run by a model.

**How it showed.** At `REPEATABLE READ`, one text read a table, replaced a view and copied it. The old view's value was saved.
A column that had been added for good was missing from `SELECT *`, and such a new table gave `42P01`.

**Cause.** A definition that cannot wait leaves the draft. Later statements were bound at the held epoch, which lacks it.
Definitions that do wait were mended by [stand-ins](needed_definition_outlives_failure.md).

**Fix.** The transaction remembers the names that it has defined for good since it took its epoch. A read that reaches one of
them at that epoch gets `0A000`. So does a statement that names one and cannot be bound there.

**Cost.** Such a text is refused, and its replacement stays. The held epoch has no rows of the new view to give.

**Test.** `a_held_epoch_hides_none_of_its_texts_definitions`.
