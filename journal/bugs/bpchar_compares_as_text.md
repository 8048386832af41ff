# A `bpchar` parameter compares as text

**Found by** an independent test of [the refusal of padded values](padded_parameter_changes_answers.md) against PostgreSQL 15, run by a model.

**How it showed.** With the `varchar` `'a '` in `v` and the `bpchar` `'a'`, `coalesce($1, '') = v` and `coalesce(v, '') = $1` were false, and `v IN ($1, $1)` was true. PostgreSQL says the opposite of each.
A test demanded the last answer.

**Cause.** Only a value with blanks was refused, but the type also decides whether the other side's blanks count. A list of several values takes the column's type.

**Fix.** `IN` follows PostgreSQL. A use that is not known to be right gets `0A000` when the statement is prepared.

**Test.** `a_padded_parameter_is_refused_where_postgres_would_keep_its_padding` (gateway).
