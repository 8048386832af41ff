# A grouped aggregate's subquery failed on a row that `FILTER` rejected

**Found by** an earlier test, which left a note, and repeated by an independent check of the suspected bugs, run by a model. The last release has the bug too.

**How it showed.** `max((SELECT name FROM sites WHERE id = n)) FILTER (WHERE n > 0)` under `GROUP BY` got `21000` if the subquery had two rows for `n = 0`.
So did some window functions, and a subquery in an aggregate's `ORDER BY`. Without `GROUP BY`, and in a view, it was right.

**Wrong guess.** It was first put down to an `OR` in the subquery.

**Cause.** DataFusion computes the arguments of a grouped aggregate for rejected rows too. So an argument gets a guard if it may fail, but a bare subquery did not count as such (`sql/src/bind/aggregate.rs`).

**Fix.** An argument or a key with a subquery that depends on the row gets the guard too.

**Cost.** The condition is computed twice.

**Test.** "So does the subquery of any other aggregate" in `name_scopes.slt`. Such statements were seen to fail before.
