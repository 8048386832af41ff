# Some rare statements fail that PostgreSQL runs

**Found by.** Tests and checks of other fixes, run by models.

**How it shows.** A cursor that is older than a savepoint gets `34000` after an error and `ROLLBACK TO`. A select list with a subquery gets `22012` from a row beyond the `LIMIT`.
`CREATE TABLE AS` keeps the limit of a `varchar(n)` through `CASE`, `nullif` and `lag`, so a longer text then gets `22001`. PostgreSQL 15 runs them all.

**Cause.** Any error ends all cursors. The others were not traced.

**Not fixed.** No fix was tried.

**Test.** [The script](../../scripts/bugs/open/rare_sql_is_refused.py) is an expected failure.
