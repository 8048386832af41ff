# Some rare statements answer otherwise than PostgreSQL

**Found by.** Tests and checks of other fixes, run by models, and generated statements.

| how it showed | cause | fix |
|---|---|---|
| `name ILIKE coalesce(lower(name), 'a')` read both sides from the key `lower(name)` of grouping sets. `a AND b AND c` read the key `a AND b`. | The notes of what was written knew a part by its value alone. | [They know each mention.](written_key_loses_to_earlier_twin.md) |
| `'site ' \|\| id` under `ROLLUP (id, id::text)` read the first key. | PostgreSQL defines that operator by the cast, in 15 and in 18. | The cast counts as written. |
| `grouping()` took a selected column that only a primary key determines. | Such columns become keys. | Its arguments are checked before that. |
| `USING` of an `int` 3 and `3.0`, or a `sum` of numerics, showed `3`. | [Both are held with one scale.](using_shows_other_sides_scale.md) | A scale is declared, inferred or unknown, and an inferred one counts as plain `numeric`. |
| A window or list without an order sorted listed rows by their columns, in a `WITH` query whose name is used twice. | Its ties were broken before the rows had numbers. | They are numbered there. |
| Listed rows lost their order above such a window, and tied rows changed places with their `row_number()`. | No numbers pass a window, and the rows were sorted again by keys that tie. | Short lists are numbered below it. Above it, a query sorts by the window's own count. |
| A `regclass` or `regtype` was sorted by name. | The item had become its name. | The key is its OID. |
| `t::text` of a `regclass` was headed `coalesce`, so `ORDER BY t` missed it. | The heading was taken after that change. | It is taken before. |
| An outer `regclass` was a number in a subquery, unless it was named with its table. | Any table might have had that column. | The table is asked. |
| `to_regclass('pg_tables')` was NULL, and `to_regclass('pg_catalog.sales')` found the user's table. | Few catalogs had OIDs, and the schema was cut off. | All have, and each schema has its own list. |
| `id + 1.5` or `date_trunc('year', d)` missed the key `id::numeric` or `d::timestamptz` of grouping sets. | PostgreSQL's planner matches the casts that its parser adds. | Those of arguments, arithmetic, `CASE` and `coalesce` count as written. A key `id::numeric(10, 0)` is bound alike, and is kept apart. |
| A `regclass` that is a key of `GROUP BY` was sorted by name. | Only the name was left there. | Its OID becomes one more key. |
| An outer `regclass` was a number in a subquery of a series. | The series might have had that column. | Its one column is known. |

**No bug.** `ON CONFLICT DO UPDATE` with one key twice takes the last, where PostgreSQL gives `21000`. The manual of the last release promises that of every `INSERT`, so it stays.

**The rest.** Implied casts in comparisons, `USING` with a view, the spelling of an upsert's key and the other orders of a `regclass` were left wrong. They now [have PostgreSQL's answer or are refused](../rare-sql.md).

**Cost.** A query sorts up to 20,000 rows of a series, or its listed rows, below a window without keys. Views with such a `USING` or such keys count as changed at an upgrade.

**Test.** `rare_sql.slt`, and the ends of `name_scopes.slt` and `listed_order.slt`.
