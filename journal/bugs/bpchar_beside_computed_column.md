# A `bpchar` parameter matches the wrong rows of a view or a `USING` column

**Found by** a comparison with PostgreSQL 15, run by a model after [a like bug](bpchar_compares_as_text.md).

**How it showed.** With the `varchar` `'b '` in `v`, the `bpchar` `'b'` did not equal a view's `coalesce(v, '')`, nor the `USING` column of two lengths of `varchar`. It did equal a view's `nullif(v, 'x')`.
PostgreSQL says the opposite of each.

**Cause.** Those are `text` here and `varchar` there, or the reverse, and only a `varchar` loses its blanks.

**Fix.** At first such a row got `0A000`, as we feared that other types would change stored views. That missed tables made from the values, so [the types are now PostgreSQL's](table_as_loses_varchar.md).

**Test.** `a_computed_varchar_loses_its_blanks_beside_a_bpchar` (gateway).
