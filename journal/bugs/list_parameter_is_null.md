# An empty list parameter counted as NULL

**Found by.** An independent test of clients, run by a model.

**How it showed.** `DELETE ... WHERE id = ANY($1) OR $1 IS NULL` with an empty list emptied the table.

**Cause.** A list was written out only inside `ANY` and `ALL`. Elsewhere the parameter stood for its first value, or
for NULL if it had none.

**Fix.** A list is written out wherever it stands. `IS NULL` and `IS NOT NULL` of it get their true answer, and the
binder refuses any other use with `0A000`. One NULL stands for a NULL list, so a list of one NULL is given two, which
`ANY` and `ALL` cannot tell.

**Not taken.** Refusing every use outside `ANY`: this is the usual way to write an optional filter.

**Cost.** None.

**Test.** `parameters_mean_what_constants_do`, also with 60,000 keys.
