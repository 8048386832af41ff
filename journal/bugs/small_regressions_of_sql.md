# Fixes broke rarer forms of IN, right and export

**Found by.** An independent test of the fixes to SQL and clients, run by a model.

**How it showed.** `r IN (0.1, (a correlated subquery))` matched a `real` of 0.1, which PostgreSQL does not. `right`
nested 12 deep in its count got `54001`. `export` of `EXPLAIN` or `SHOW` gave a syntax error.

**Cause.** [The constants of an IN](real_in_list_of_decimals.md) were the items without a column, and nothing looked
into subqueries. [`right`](small_wrong_values.md) tested its count in a `CASE`, which doubled it at each level.
[`export`](export_under_old_columns.md) declared a cursor, which only a query can have.

**Fix.** A subquery that reads the row is no constant. `right` maps the least integer by arithmetic that names the count
once. Where the cursor is refused as a syntax error, `export` ends its transaction and runs the statement by itself.

**Cost.** `right` takes a remainder for each row where its count varies.

**Test.** The end of `query_corners.slt`, whose last answers were worked out from PostgreSQL's rules, and
`statements_that_cannot_have_a_cursor_are_exported` in `tidemark/tests/commands/files.rs`.

**Still open.** The same test's fourth case, a `CASE` with a subquery under a view's `FILTER`, is a known issue. No fix has been tried.
