# The parameters of an unused `WITH` query go uncounted if it would be refused (open)

**Found by** an earlier test, which left a note, and repeated by an independent check of the suspected bugs, run by a model. The last release has the bug too.

**How it shows.** `WITH unused AS (SELECT point(1, 2), $1::int) SELECT 1` is said to have no parameters, so a client that sends one gets `08P01`. It works if the client declares the parameter's type.

**Cause.** Such a query is [tried for its parameters](parameter_between_two_types.md), and a trial that fails gives none (`deduce_parameters` in `sql/src/bind/query.rs`).

**Fix.** None was tried.

**Test.** [The script](../../scripts/bugs/open/unused_with_loses_parameters.py) is an expected failure.
