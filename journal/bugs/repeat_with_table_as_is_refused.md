# A repeat was refused once the table of its text's `CREATE TABLE AS` was dropped

**Found by** an earlier test, which left a note, and repeated by an independent check of the suspected bugs, run by a model. No release has the bug.

**How it showed.** `CREATE TABLE scratch AS ...; SET write_id = 'p:1'; INSERT INTO readings ...` succeeded, and `scratch` was dropped. The same text then got `55000`.
The error advised another name, which would have doubled the rows.

**Cause.** [That statement waits for its text's commit](needed_definition_outlives_failure.md), so the name was saved with its table too. The repeat then looked like a write to another table under a name that has lost one.

**Fix.** The commit leaves such a table out of the name's tables, unless a statement under the name has written it too. A repeat makes that table again, so dropping it loses nothing of the named write.

**Not chosen.** Easing the refusal, or leaving out every such table. A repeat would then succeed without the rows that the named write had added to a dropped table.

**Cost.** None. Nothing that is stored changes its form.

**Since.** The rule of [one commit](../one-commit.md) has replaced this fix, and refuses such a text. `write_names.slt` tests that.
