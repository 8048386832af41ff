# A grouped aggregate's subquery fails on a row that `FILTER` rejects (open)

**Found by** an earlier test, which left a note, and repeated by an independent check of the suspected bugs, run by a model. The last release has the bug too.

**How it shows.** `max((SELECT name FROM sites WHERE id = n)) FILTER (WHERE n > 0)` under `GROUP BY` gets `21000` if the subquery has two rows for `n = 0`.
Without `GROUP BY`, and in a view, it is right.

**Wrong guess.** It was first put down to an `OR` in the subquery.

**Cause.** From reading: DataFusion computes the arguments of a grouped aggregate for rejected rows too. So an argument gets a guard if it may fail, but a bare subquery does not count as such (`sql/src/bind/aggregate.rs`).

**Fix.** None was tried.

**Test.** [The script](../../scripts/bugs/open/grouped_subquery_ignores_filter.py) is an expected failure.
