# A refused write left its name for the next one

**Found by.** An independent test of the core, run by a model.

**How it showed.** After `SET write_id`, a `CREATE TABLE AS` or `WITH ... INSERT` was refused. The next write, meant to
have no name, was saved under it. The named retry then passed for a repeat, and was lost.

**Cause.** A name is used up by a transaction that has tried to write, and neither refusal counted as a try.

**Fix.** Both do. A text that cannot be parsed now counts if it has a write under `WITH`, a `MERGE`, or a
`CREATE TABLE` with a query.

**Cost.** None.

**Test.** `write_names.slt`.
