# A distinct list failed on a row that its FILTER rejects

**Found by.** An independent test of the SQL fixes, run by a model.

**How it showed.** `string_agg(DISTINCT (6 / m)::text, ',') FILTER (WHERE m > (SELECT min(m) ...))` got `22012`. The last release answered it.

**Cause.** [A fix](names_mean_another_thing.md) dropped the argument's guard for every subquery. Only those that become joins had made the argument and its key differ.

**First fix.** The guard stayed unless the filter had an `IN` subquery or a correlated one. With those, the argument could still fail.

**Fix.** With those, the guarded argument is computed once, below the aggregate, and the key reads the same column.

**Cost.** None.

**Test.** The two cases of a `FILTER` that guards a distinct list in `name_scopes.slt`.
