# A `bpchar` parameter loses its blanks where PostgreSQL keeps them

**Found by** an independent test of [the fix that drops them](padded_parameter_keeps_its_blanks.md), run by a model.

**How it showed.** For `'a  '`, `$1 LIKE 'a %'` and `$1 = 'a  '` were false, and `concat` and `octet_length` saw one letter.

**Cause.** The blanks went when the value was read. PostgreSQL drops them only where it casts the value to text.

**First fix.** The subject of a pattern and the arguments of a few functions were read whole. That missed `coalesce`, `IN` and a bare `SELECT $1`, and [renamed a column](padded_parameter_renames_column.md).

**Fix.** [A padded value is refused](../rare-sql.md#the-others) unless it is only stored, compared or cast. A constant or `varchar` that it is compared with loses its blanks too.

**Cost.** That refusal. A `varchar` key that is compared with such a parameter is found by a scan.

**Test.** `a_padded_parameter_is_refused_where_postgres_would_keep_its_padding` (gateway).
