# Correlated totals of floats double the plan

**Found by.** An independent test of the fixes to SQL, run by a model.

**How it shows.** Twenty such conditions get `54001`. No release had this.

**Cause.** In [the fix for unasked keys](subquerys_total_fails_for_unasked_key.md), each subquery copied all earlier ones.

**Fix.** Outer rows of over 64 operators are not copied. That page has the cost, and what is left.

**Test.** That of the first fix, with many subqueries.
