# Planning went on after a timeout, and held up other queries

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** Two joins of 390 tables timed out, and kept the threads for cheap queries busy for minutes.

**Cause.** No optimizer rule checked for a stop. The rule that regroups joins also does a whole plan in one call, in a
time that grows with the fourth power of the tables.

**Fix.** Each rule checks first, which also lets it step aside. That one rule is left out where over 64 joins follow
each other.

**Wrong turns.** The checks alone got the other queries answered, but left two cores busy in that rule.

**Cost.** The tables of so long a `FROM` list are not regrouped. One call of one rule still cannot be stopped.

**Test.** `a_long_join_stops_being_planned_when_it_is_cancelled`.
