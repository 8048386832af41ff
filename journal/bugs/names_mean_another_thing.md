# Some names and keys meant something else than in PostgreSQL

**Found by.** An independent test of SQL, run by a model.

| how it showed | cause | fix |
|---|---|---|
| `GROUP BY (ts)` grouped by an item of that name, not by the column. | Only the search for an item looked through parentheses. | Both do. |
| In `FROM a, b JOIN LATERAL ... ON m = site`, the name meant a column of `a`, or was called ambiguous. | Such an entry is joined to the earlier ones a table at a time, and had their scope too. | Only its `LATERAL` sees them. |
| `DISTINCT ON ... ORDER BY 1, site ... WITH TIES` lost tied rows. | The keys were counted before the repeated one was dropped. | The `SELECT` hands on its own keys. |
| `string_agg(DISTINCT lower(name), ...)` with a subquery in its `FILTER` got `22000`. | The argument and the key each got a copy of the filter as a guard, and then differed. | They get none if the subquery becomes a join. So the argument [could fail on a row that this filter rejects](distinct_list_ignores_filters_guard.md). |
| `to_regclass('"public"."r"')` was NULL. | Only a schema without quotes was known. | Both are. |
| `atttypid::regtype IN ('int4')` was false. | It compared the text `integer`. | The listed names are spelled in the same way first. |

**Cost.** Views of the first three shapes count as changed at an upgrade. One that is no longer valid keeps its meaning.

**Test.** `name_scopes.slt`.
