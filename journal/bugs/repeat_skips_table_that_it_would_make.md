# A repeat succeeds without making a dropped table of its name again (open)

**Found by** an independent test of [the second lookup of a repeat's name](excused_repeat_skips_new_table.md), run by a model. The builds before that fix have it too.

**How it shows.** A named text has a statement that fails the second time, then `CREATE TABLE IF NOT EXISTS c` and an insert into `c`. After `c` is dropped, the text succeeds as a repeat, and there is no `c`. It should get `55000`.

**Cause.** The lookup leaves out the transaction's own new tables, so the region sees only tables of the name.

**Fix.** None was tried. It is what that fix leaves over.

**Test.** [The script](../../scripts/bugs/open/repeat_skips_table_that_it_would_make.py) is an expected failure.
