# A key of grouping sets stood for parts that nobody wrote

**Found by.** An independent test of SQL, run by a model.

| how it showed | cause | fix |
|---|---|---|
| With the item `'all'` as a key, `coalesce(name, 'all')` was NULL in the grand total. | Every equal constant was read from the key. | An alias tells the key from the others. |
| Beside the key `lower(name)`, `name ILIKE 'a'` was NULL where `name` was not. So with `coalesce(x, 0)` beside `x IS NOT NULL`. | Keys are matched after binding, which had put that very expression in. | `bind/written.rs` notes what the statement wrote, and only that matches. |
| `(site % 2, 1) IN (SELECT ...)` ignored the key `site % 2`. | The row's expressions move into the subquery. | It gets `0A000`, as it did where `site` is no key. |

**Not chosen.** Binding the list again once the keys are known. That doubles the work at each level of subqueries.

**What is left.** An item that has the key both written and made by the binder reads both from the key.
And `sum(coalesce(kw, 0)) OVER ()` beside that key gets `42803`, as the sum is taken apart by scales before keys are matched. No fix of that was tried.

**Cost.** The refusal. Such views count as changed at an upgrade.

**Test.** `name_scopes.slt`. `scripts/bugs/open/window_sum_misses_its_key.py` shows the `42803`.
