# asyncpg could not send a list of integers

**Found by.** An independent test of SQL, run by a model.

**How it showed.** `fetch('... id = ANY($1)', [1, 2])` got `0A000`. A list of texts worked.

**Cause.** The driver first asks the catalog about the list's type. It begins with `set_config('jit', 'off', false)`, which was refused, and its next query needs
`WITH RECURSIVE` and arrays as values.

**Fix.** That `set_config` is accepted beside a query of the settings while `jit` is off, as it then changes nothing. The recursive query is known by its first three lines,
and answered by a plain one of `pg_type` (`postgres/asyncpg.rs`). There are no domains, ranges or records to follow.

**Not chosen.** Making `jit` unknown, which the driver tolerates. The error would fail an open transaction.

**Cost.** A driver that rewords its query is refused again, and so is a connection after `SET jit = on`.

**Test.** `scripts/clients/test_asyncpg.py`, which also runs on PostgreSQL.
