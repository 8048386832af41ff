# `CREATE TABLE AS` saved a name that was set after it

**Found by** an independent test of the fixes to transactions, run by a model.

**How it showed.** A text was `CREATE TABLE t AS ...; SET write_id = 'loader:1'`. The next write went out without a name, and its retry under that name was dropped as a repeat.
The last release was right.

**Cause.** That statement [now waits for its text's commit](needed_definition_outlives_failure.md), which gave the name to whatever rows it had.

**Fix.** A commit whose only rows are of such statements leaves the name for the next write.

**Cost.** None.

**Since.** The rule of [one commit](../one-commit.md) has replaced this fix, and refuses such a text. `write_names.slt` tests that.
