# `CREATE TABLE AS` makes a `text` of a computed `varchar` (open)

**Found by** the comparison that found [the like bug of views](bpchar_beside_computed_column.md).

**How it shows.** A table made from `coalesce(v, '')` has a `text` column, so its `'b '` does not equal the `bpchar` `'b'`. In PostgreSQL it is a `varchar`, and does.

**Cause.** `coalesce` and `CASE` of a `varchar` and another kind of text are `text` here.

**Fix.** None was tried. It takes PostgreSQL's types for them, which stored views must not get.

**Test.** [The script](../../scripts/bugs/open/table_as_loses_varchar.py) is an expected failure.
