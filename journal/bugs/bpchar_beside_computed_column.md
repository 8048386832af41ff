# A `bpchar` parameter matches the wrong rows of a view or a `USING` column

**Found by** a comparison with PostgreSQL 15, run by a model after [a like bug](bpchar_compares_as_text.md).

**How it showed.** With the `varchar` `'b '` in `v`, the `bpchar` `'b'` did not equal a view's `coalesce(v, '')`, nor the `USING` column of two lengths of `varchar`. It did equal a view's `nullif(v, 'x')`.
PostgreSQL says the opposite of each.

**Cause.** Those are `text` here and `varchar` there, or the reverse, and only a `varchar` loses its blanks.

**Fix.** A row gets `0A000` if its value ends in blanks and the parameter lies between the value without them and with. For any other row the types agree. Such a condition prunes nothing.
Refusing the statement would refuse every view, and other types would change stored views.

**Test.** `a_bpchar_is_refused_where_the_type_of_a_computed_column_would_decide` (gateway).
