# Some rare statements answer otherwise than PostgreSQL

**Found by.** Tests and checks of other fixes, run by models.

**How it shows.**

| statement | Tidemark | PostgreSQL 15 |
|---|---|---|
| `name ILIKE coalesce(lower(name), 'a')`, with `lower(name)` as a key of grouping sets | reads the left side from that key too | reads `name` |
| `USING` of an `int` 3 and `3.0`, or a `sum` of numerics | `3` | `3.0` |
| `'site ' \|\| id` under `ROLLUP (id, id::text)` | reads the first key | reads the second |
| `ON CONFLICT DO UPDATE` with one key twice | the last wins | `21000` |
| `ON CONFLICT DO UPDATE` of the key `1.0` by `1.00` | `1.00` | `1.0` |
| `ORDER BY` a `regclass` | by name | by oid |
| An outer `regclass` in a subquery, named without its table | a number | its name |
| `to_regclass('pg_tables')` | NULL | `pg_tables` |
| `to_regclass('pg_catalog.sales')` | the user's table | NULL |
| `grouping()` of a selected column that only a primary key determines | 0 | `42803` |
| A window without an order over listed rows, under two nested `WITH` | sorts them by their columns | takes them as listed |
| A limit, list or window without an order, above another such window | may change the order of listed or tied rows | keeps it |

**Cause.** The first two are what the fixes to [grouping sets](grouping_sets_match_inner_parts.md) and to [`USING`](using_shows_other_sides_scale.md) left. An upsert replaces rows as a plain `INSERT` does. The others were not traced.

**Not fixed.** No fix was tried.

**Test.** [The script](../../scripts/bugs/open/rare_sql_answers_differ.py) is an expected failure.
