# A `bpchar` parameter loses its blanks where PostgreSQL keeps them (partly open)

**Found by** an independent test of [the fix that drops them](padded_parameter_keeps_its_blanks.md), run by a model.

**How it showed.** For `'a  '`, `$1 LIKE 'a %'` and `$1 = 'a  '` were false, and `concat` and `octet_length` saw one letter.

**Cause.** The blanks went when the value was read. PostgreSQL drops them only where it casts the value to text.

**Fix.** A parameter that is itself the subject of a pattern, or an argument of `concat`, `concat_ws`, `format` or `octet_length`, is read whole, and its other uses are trimmed.
A constant on the other side of a comparison is trimmed too (`postgres/padding.rs`). A statement without such a use is planned as before.

**Still open.** The rewriting sees only the syntax. It misses a value that passes through `coalesce`, `CASE` or a subquery, `IN`, `BETWEEN`, `LIKE ANY`, a bare `SELECT $1`, and
a `varchar` column whose own values end in blanks. Those take a type of its own. [A script](../../scripts/bugs/open/padded_parameter_changes_answers.py) shows it.

**Cost.** None for other parameters. The fix at first [renamed a column](padded_parameter_renames_column.md).

**Test.** `a_padded_parameter_keeps_its_padding_where_it_is_not_cast` (gateway).
