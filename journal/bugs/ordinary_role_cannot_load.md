# An ordinary role could not load

**Found by.** An independent test of limits and rights, run by a model.

**How it showed.** A role with the documented rights got `42501` for any file of over 32 rows.

**Cause.** The large sample is kept under the table's id and ` samples`. The guard cut ids only at a colon, and took it
for another table's.

**Fix.** Ids are cut at a space too, for writing and for reading.

**Wrong guesses.** Renaming the id would have orphaned the stored samples.

**Test.** `a_role_that_may_only_insert_is_told_what_else_a_load_needs` in `tidemark/tests/commands/files.rs`, whose file
had been too short to show it.
