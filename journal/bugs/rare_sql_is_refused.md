# Some rare statements fail that PostgreSQL runs

**Found by.** Tests and checks of other fixes, run by models.

| how it showed | cause | fix |
|---|---|---|
| A cursor that is older than a savepoint got `34000` after an error and `ROLLBACK TO`. | Any error ended all cursors. | It ends those whose `FETCH` is unfinished. `ROLLBACK TO` ends those that are newer than its savepoint. |
| `CREATE TABLE AS` kept the limit of a `varchar(n)` through `CASE`, `nullif` and `lag`, so a longer text got `22001`. | They give their operand's type. | The rule for a numeric's scale serves lengths too. A view's column keeps its limit. |

**What is left.** A select list with a subquery gets `22012` from a row beyond the `LIMIT`. The subquery's join loses the order, so the list is computed below the sort. No fix was tried. The same holds of a filter or an argument [below a window over a series](long_series_loses_order_above_window.md), and of a filter of `VALUES`. The last release answered a select list with a subquery over `VALUES`.

**Cost.** A cursor that was declared after a savepoint no longer outlasts a rollback to it, as in PostgreSQL.

**Test.** `gateway_cursors.slt` and the end of `query_table_as.slt`. [The script](../../scripts/bugs/open/rare_sql_is_refused.py) shows what is left.
