# A block read rows of a table that it had truncated or dropped

**Found by.** An independent test of the core, run by a model.

**How it showed.** A `REPEATABLE READ` block had read, and another connection dropped a table and created it again. The block
truncated that name, and then copied the dropped table's rows.

**Cause.** A definition goes to what has the name now, and a read to what had it at the held epoch. The check that joins the two
looked at the transaction's rows, but not at its definitions.

**Fix.** A read of a relation that has since been dropped gets `0A000` if the transaction has defined another of that name, or has
truncated or dropped a source of its successor. So does a read of a table that another connection created first, while the
transaction has rows for its own table of that name.

**Cost.** None but those refusals.

**Test.** `a_held_epoch_gives_no_rows_under_a_name_that_its_block_has_changed`.

**A suspicion that was wrong.** The same test feared that rows for a `CREATE TABLE IF NOT EXISTS`, once sent to another role's keyed
table, could replace rows without `UPDATE`. They cannot: an `INSERT` into a new keyed table records both rights, and the commit
checks them on the table that gets the rows. So a role with `INSERT` alone gets `42501` in that race even if its keys are new, and
must send the text again. The test is `a_text_whose_table_another_creates_first_neither_misses_its_rows_nor_gains_a_right`.
