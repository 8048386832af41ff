# A column could not be a join's key in two types

**Found by.** Generated statements, once they had `real` values and parameters.

**How it showed.** `a.n = b.f AND a.n = b.w`, with a numeric, a double and a wider numeric, gave `0A000`, also in 8ad98c4. The
generator had only counted refusals.

**Cause.** DataFusion computes a join's keys under their names, and all our casts of one value had the same name.

**Fix.** A cast's name has its type. The generator now takes any refusal that the manual does not list for a fault.

**Test.** `narrow_prices` in `query_rewrites.slt`.
