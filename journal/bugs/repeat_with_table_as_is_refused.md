# A repeat is refused once the table of its text's `CREATE TABLE AS` is dropped (open)

**Found by** an earlier test, which left a note, and repeated by an independent check of the suspected bugs, run by a model. The last release accepts the repeat.

**How it shows.** `CREATE TABLE scratch AS ...; SET write_id = 'p:1'; INSERT INTO readings ...` succeeds, and `scratch` is dropped. The same text then gets `55000`.
The error advises another name, which would double the rows. A text that reads `scratch` is repeated rightly.

**Cause.** From reading: [that statement waits for its text's commit](needed_definition_outlives_failure.md), so its rows are part of the named write. The repeat then looks like a write to another table under a name that has lost one.

**Fix.** None was tried.

**Test.** [The script](../../scripts/bugs/open/repeat_with_table_as_is_refused.py) is an expected failure.
