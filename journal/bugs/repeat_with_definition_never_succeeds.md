# A named transaction with a definition could not be sent again

**Found by.** An independent test of the core, run by a model.

**How it showed.** A named block created a table, a column or a view, and wrote rows. Each repeat got `42P07` or
`42701`, which says that the write was not saved.

**Cause.** Only a write's errors were checked for being those of a repeat.

**Fix.** A definition that finds its relation, column or role there asks whether the name is saved. If so, the
transaction is a repeat, and `write_id` can no longer change in it.

**Cost.** One question to the name's region, when such a definition fails under a name.

**Test.** `write_names.slt`.
