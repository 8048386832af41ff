# A key of grouping sets stood for parts that nobody wrote

**Found by.** An independent test of SQL, run by a model.

| how it showed | cause | fix |
|---|---|---|
| With the item `'all'` as a key, `coalesce(name, 'all')` was NULL in the grand total. | Every equal constant was read from the key. | An alias tells the key from the others. |
| Beside the key `lower(name)`, `name ILIKE 'a'` was NULL where `name` was not. So with `coalesce(x, 0)` beside `x IS NOT NULL`. | Keys are matched after binding, which had put that very expression in. | `bind/written.rs` notes what the statement wrote, and only that matches. |
| `concat(lower(name), name ILIKE 'a')` still read both from the key. | The first fix asked only whether the whole item had written the key. | Each written part of the item is asked. |
| `(site % 2, 1) IN (SELECT ...)` ignored the key `site % 2`. | The row's expressions move into the subquery. | It gets `0A000`, as it did where `site` is no key. |

The alias also gave an untyped constant a type, so a stored view could no longer be planned. `a_stored_view_keeps_sql_that_a_new_one_may_not_have` caught that.

**Not chosen.** Binding the list again once the keys are known. That doubles the work at each level of subqueries.

These notes knew a part by its value, which left two cases for [a later fix](written_key_loses_to_earlier_twin.md).

**Cost.** The refusal. Such views count as changed at an upgrade.

**Test.** `name_scopes.slt` and `query_keys.slt`.
