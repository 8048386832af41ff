# A repeat dropped the definitions that came before its name

**Found by.** A lead from an independent test of transactions, run by a model.

**How it showed.** `CREATE TABLE t AS ...; SET write_id = 'p:1'; INSERT ...` reported the table's rows, and made no table if the name was saved.
A plain `CREATE` went the same way. The last release made both.

**Cause.** A text's definitions [wait for its commit](known_kw2_block_commits_in_part.md), and a repeat commits nothing.

**Fix.** A draft counts its tentative steps that came before the name. After a repeat those are committed together, without a name,
with the rows of their `CREATE TABLE AS`. What a block defines stays a part of its repeat.

**Not taken.** Committing them at the `SET`, after which they would outlive a failure. Asking for the name first, which misses a racing original.

**Cost.** Such a repeat commits twice, and keeps those rows in memory until it knows.

**Since.** The rule of [one commit](../one-commit.md) has replaced this fix, and refuses such a text. `write_names.slt` tests that.
