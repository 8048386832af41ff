# The sum and the count of one average drew apart

**Found by.** An independent test of clients, run by a model.

**How it showed.** `avg(x) FILTER (WHERE random() < 0.1)` of a constant 230 gave 214 to 247, and a variance
was negative. `sum(random()), sum(random())` were one value.

**Cause.** The binder writes such aggregates as several, each with a copy of the argument and the filter. It
also takes equal calls for one.

**Fix.** An argument or filter that draws gets a name of its own, and is computed once, below the aggregates
or windows (`bind/draws.rs`).

**Not taken.** A refusal, as for `coalesce(random(), 0)`: averaging a sample is ordinary SQL.

**Cost.** One more column for each such argument.

**Test.** `query_draws.slt`, which fails on the old binary.
