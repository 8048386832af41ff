# A window's sum missed the key that it adds up

**Found by.** An independent test of SQL, run by a model.

**How it showed.** `sum(coalesce(kw, 0)) OVER ()` with `GROUP BY coalesce(kw, 0)` got `42803`. In grouping sets that also had `kw`,
the sum was wrong: it counted the rows in which the key is NULL.

**Cause.** A sum of decimals of two scales is taken apart by scale. That happens before keys are matched, and no part equals the key.

**Fix.** Where a `SELECT` may have a computed key, a window's argument stays whole, unless it has an aggregate and so is no key.

**Cost.** Such a window adds up value by value, which is slower (not measured). A view that has one counts as changed at an upgrade, even if its values were right.

**Test.** `query_keys.slt`.
