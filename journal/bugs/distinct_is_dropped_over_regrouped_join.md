# `DISTINCT`, `INTERSECT` and `EXCEPT` of one column gave duplicates

**Found by** an independent test of the fix of sorts and limits, run by a model.

**How it showed.** A grouped subquery was joined, and grouped again by its key and another. `SELECT DISTINCT` of that key gave each value three times.

**Cause.** DataFusion takes the key for unique in the second aggregate too, and drops the `DISTINCT`. The guard against that left out single keys.

**Fix.** Over anything that has a key, a `DISTINCT` always becomes an aggregate whose keys have new names (`query/src/plan/aggregates.rs`).

**Cost.** A `DISTINCT` that is truly needless is computed.

**Test.** `query_orders.slt`. The finder's script showed it on the earlier build.
