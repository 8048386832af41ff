# A repeated key turned an aggregate's order around

**Found by** an independent test of the fix of sorts and limits, run by a model.

**How it showed.** `(array_agg(id ORDER BY b, b, id DESC))[1]` gave the least `id`, in views too, or `XX000`. Keys could also become equal through `USING`.

**Cause.** DataFusion drops the repeat from the order but not from the arguments, so later keys get the directions of others.

**Fix.** `drop_repeated_keys`, after a query is optimized and after a view's expressions are inlined.

**Cost.** Such a view is filled again at an upgrade.

**Test.** The last query and view of `query_orders.slt`. The finder's script showed it on the earlier build.
