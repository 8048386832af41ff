# A join on a year and a month was refused

**Found by.** An independent test of SQL against PostgreSQL, run by a model.

**How it showed.** `ON extract(year FROM ts) = y AND extract(month FROM ts) = m` got "Projections require unique expression names".

**Cause.** DataFusion finds a join's computed keys by their names, and both were called `extract(ts)`.

**Fix.** Every computed key gets a name of its own, just before a node runs the plan. Putting the unit into the function's name was ruled out: nodes of 0.3.0 work out names for themselves from the plans that they are sent.

**Cost.** None known.

**Test.** query_time_fields.slt. The tester's script fails on 0.3.0 and holds now; this test was run only with the fix.
