# A distinct list failed on a row that its FILTER rejects

**Found by.** An independent test of the SQL fixes, run by a model.

**How it showed.** `string_agg(DISTINCT (6 / m)::text, ',') FILTER (WHERE m > (SELECT min(m) ...))` got `22012`. The last release answered it.

**Cause.** [A fix](names_mean_another_thing.md) dropped the argument's guard for every subquery. Only those that become joins had made the argument and its key differ.

**Fix.** The guard stays unless the filter has an `IN` subquery or a correlated one.

**What is left.** With those, the argument can still fail on a rejected row. No fix was tried. With the guard, every such call had got `22000`, which was worse.

**Cost.** None.

**Test.** The end of `name_scopes.slt`. `scripts/bugs/open/distinct_list_ignores_filters_guard.py` shows what is left.
