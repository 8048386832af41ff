# `DISTINCT ON` dropped the rows of a function in its list

`SELECT DISTINCT ON (id) id, generate_series(1, 2) FROM t ORDER BY id` gave one row for each id, where PostgreSQL gives two. No release had the bug.

**Cause.** If a query has an `ORDER BY` and no key calls such a function, PostgreSQL calls it after `DISTINCT ON`. The binder always called it before.

**Fix.** That form gets `0A000`. Put the `DISTINCT ON` in a subquery.

**Test.** `crates/tidemark/tests/generated/scripts/series.sql`.
