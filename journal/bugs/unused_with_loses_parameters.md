# The parameters of an unused `WITH` query went uncounted if it would be refused

**Found by** an earlier test, which left a note, and repeated by an independent check of the suspected bugs, run by a model. The last release has the bug too.

**How it showed.** `WITH unused AS (SELECT point(1, 2), $1::int) SELECT 1` was said to have no parameters, so a client that sent one got `08P01`. It worked if the client declared the parameter's type.

**Cause.** Such a query is [tried for its parameters](parameter_between_two_types.md), and a trial that failed gave none (`deduce_parameters` in `sql/src/bind/query.rs`).

**Fix.** After a failed trial each parameter is bound by itself, with its cast if it has one.

**Cost.** One without a cast is taken for text, whatever its place would have made of it.

**Test.** `an_open_parameter_has_the_type_of_its_first_use`, which was seen to fail without the fix.
