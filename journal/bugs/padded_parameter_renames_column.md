# A `bpchar` parameter's column was named `rtrim`

**Found by** an independent test of [the fix that caused it](padded_parameter_changes_answers.md), run by a model.

**How it showed.** Both columns of `SELECT $1, $1::text WHERE $1 LIKE 'a%'` were named `rtrim`. The values were right.

**Cause.** The parameter became a call before the columns were named.

**Fix.** It becomes `rtrim($1) || ''`, which has no name, as a parameter has none.

**Cost.** None.

**Test.** None is left, since [no item of a result is rewritten any more](padded_parameter_changes_answers.md).
