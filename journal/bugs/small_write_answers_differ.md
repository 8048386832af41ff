# Nine small writes answered unlike PostgreSQL

**Found by.** An independent test of writes, run by a model.

**How it showed.** Three cases of `ON CONFLICT`, two defaults, two constraints, one `ALTER` and one search path.

**Cause.** Each had its own.

**Fix.** Seven are mended. `RETURNING` reads a key that keeps its spelling. A row that `ON CONFLICT` passes over is checked, and must not meet its statement's own. A constant default is stored in its own type, and converted by each write. An `ALTER`'s drops do not take what it adds. A quoted path is one schema.

**Still open, and not tried.** A check runs in its creator's zone: in the writer's, a running source could begin to reject sound rows. A new constraint is tested on a stream's rows that its block truncates: it may skip only those, and not what others write before the commit.

**Cost.** Such a `RETURNING` can meet a conflict. Defaults that are already stored stay as they are.

**Test.** `keyed_conflicts.slt`, `alter.slt` and `gateway_blocks.slt`.
The script showed the bug on 0.3.0. The test was written with the fix, and was not run without it.
