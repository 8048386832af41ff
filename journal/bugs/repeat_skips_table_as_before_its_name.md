# A repeat throws away a `CREATE TABLE AS` that came before its name

**Found by** an independent test of [the second lookup of a repeat's name](excused_repeat_skips_new_table.md), run by a model. The builds before that fix have it too.

**How it shows.** `CREATE TABLE stage AS ...; SET write_id = 'p:1'; CREATE TABLE kept ...; INSERT INTO kept SELECT n FROM stage` is sent again after `stage` was dropped.
It gets `42P01` at every try. With a block in place of the read it succeeds, and `stage` is not made. Nothing is doubled.

**Cause.** From reading: the early commit of `stage` sets the name aside, but not the finding that the text is a repeat, so its draft is thrown away.

**Fix.** A transaction has [one commit](../one-commit.md), and `CREATE TABLE AS` is a write like any other. A name after it gets `25001` at the first try, and one before it covers it.

**Test.** `late:2`, `job:1` and `scratch:1` in `write_names.slt`.
