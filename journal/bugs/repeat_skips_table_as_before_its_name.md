# A repeat throws away a `CREATE TABLE AS` that came before its name (open)

**Found by** an independent test of [the second lookup of a repeat's name](excused_repeat_skips_new_table.md), run by a model. The builds before that fix have it too.

**How it shows.** `CREATE TABLE stage AS ...; SET write_id = 'p:1'; CREATE TABLE kept ...; INSERT INTO kept SELECT n FROM stage` is sent again after `stage` was dropped.
It gets `42P01` at every try. With a block in place of the read it succeeds, and `stage` is not made. Nothing is doubled.

**Cause.** From reading: the early commit of `stage` sets the name aside, but not the finding that the text is a repeat, so its draft is thrown away.

**Fix.** None was tried, as there was no time left to test one.

**Test.** [The script](../../scripts/bugs/open/repeat_skips_table_as_before_its_name.py) is an expected failure.
