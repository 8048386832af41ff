# `ON CONFLICT` did not check the row that it proposed

**Found by.** A reading of the code, and then a comparison with PostgreSQL, both by a model.

**How it showed.** With `CHECK (n >= 0)`, `INSERT ... VALUES (2, -1) ON CONFLICT (id) DO UPDATE SET n = k.n + excluded.n` succeeded if the key had a row. PostgreSQL gives `23514`. A NULL for a column that was created `NOT NULL` also passed if its row was passed over. No stored row broke a constraint.

**Cause.** The plan gave only the row to write, and the test of rows that are passed over lacked the columns' own `NOT NULL`.

**Fix.** The plan also gives the proposed row, and every one is tested first.

**Cost.** Such a statement carries its rows twice. One that leaves out a required column of a row that exists now fails, as in PostgreSQL.

**Test.** `upserts.sql`, which PostgreSQL judges. It was seen to fail without the fix.
