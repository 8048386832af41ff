# `UNION`, `INTERSECT` and `EXCEPT` compared the keys of a `DISTINCT ON`

**Found by** an independent test of [the fix of subqueries' orders](subquerys_order_is_lost.md), run by a model. That fix made it likelier.

**How it showed.** With a side such as `SELECT DISTINCT ON (id) site FROM r`, a `UNION` had duplicates and an `INTERSECT` was empty, in views too.

**Cause.** A `SELECT` returns the keys that it does not list as further columns. Only a whole query dropped them, and a side without parentheses is none.

**Fix.** Both go through `without_hidden_keys` (`sql/src/bind/query.rs`).

**Cost.** Such a view is filled again at an upgrade.

**Test.** The last query and view of `query_orders.slt`. The finder's script showed it on the earlier build.
