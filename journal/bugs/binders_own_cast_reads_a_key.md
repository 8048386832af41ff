# `make_interval` and variances read a cast key of grouping sets

**Found by.** An independent test of fixes to SQL, run by a model.

**How it showed.** `make_interval(days => n)` was NULL in the subtotals of `ROLLUP (n, n::float8)`. A window's variance was wrong beside the key `n::numeric`.

**Cause.** [The fix for implied casts](rare_sql_answers_differ.md) takes an operator's cast for one that PostgreSQL adds too. The binder builds these two functions from operators of its own, which PostgreSQL does not have.

**Fix.** Both convert their operand before they apply the operator (`sql/src/bind/call.rs`, `sums.rs`).

**Cost.** None is known.

**Test.** "A cast that only we add is no key" in `name_scopes.slt`.
