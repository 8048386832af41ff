# Nine small writes answered unlike PostgreSQL

**Found by.** An independent test of writes, run by a model.

**How it showed.** Three cases of `ON CONFLICT`, two defaults, two constraints, one `ALTER` and one search path.

**Cause.** Each had its own.

**Fix.** Eight are mended. A new constraint is not tested on rows that its block truncates, as the commit's lock keeps all others out. `RETURNING` reads a key that keeps its spelling. A row that `ON CONFLICT` passes over is checked, and must not meet its statement's own. A constant default is stored in its own type, and converted by each write. An `ALTER`'s drops do not take what it adds. A quoted path is one schema.

**Still open, as no fix is right.** A check runs in its creator's zone, and PostgreSQL runs it in each writer's. We tried that on PostgreSQL 15, with `CHECK (day = ts::date)` and a row that was saved from Tokyo.
From UTC, an `UPDATE` of another column, a copy of the table and an `ALTER ... TYPE` all got `23514`: the stored row no longer passes its own constraint. Here the same would befall the rows that 0.3.0 has saved, and a running source would begin to reject sound ones.
Refusing such checks would stop tables that work. With one zone, every row passes for every reader, so that stays. A check that names its zone means the same in both systems.

**Cost.** Such a `RETURNING` can meet a conflict. Defaults that are already stored stay as they are.

**Test.** `a_new_constraint_is_not_tested_on_rows_that_its_transaction_truncates`, which was seen to fail without its fix, `keyed_conflicts.slt`, `alter.slt` and `gateway_blocks.slt`.
The script showed the bug on 0.3.0. The test was written with the fix, and was not run without it.
