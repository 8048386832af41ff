# `CREATE TABLE AS` makes a `text` of a computed `varchar`

**Found by** the comparison that found [the like bug of views](bpchar_beside_computed_column.md).

**How it showed.** A table made from `coalesce(v, '')` had a `text` column, so its `'b '` did not equal the `bpchar` `'b'`. In PostgreSQL it is a `varchar`, and does.

**Cause.** Unlike texts had `text` in common. In PostgreSQL the first that has a type decides, a `CASE` begins with its `ELSE`, and `nullif` gives `text`.

**Fix.** Those rules. They made the refusals of the like bug needless. A view that exists keeps its types, also when it is replaced, so it is neither outdated nor filled again.

**Test.** `a_computed_varchar_loses_its_blanks_beside_a_bpchar` (gateway), and `text_types.slt`.
