# Rare uses of documents and arrays fail (open for `jsonb_agg(DISTINCT ...)` of arrays)

**Found by.** A comparison with PostgreSQL, run by a model.

**How it shows.** `mode` of a `jsonb` got `42883`, and an expression over an `unnest` that is a group's key `42803`. `jsonb_agg(DISTINCT ...)` of arrays [still gets `0A000`](../../scripts/bugs/open/rare_uses_of_types_fail.py).

**Cause.** `mode` would have counted equal values apart if they were written differently. A key that gives rows was recognized only as a whole column. Arrays are gathered as documents, which sort in another order.

**Fix.** From format 5, `mode` counts by the values' sort keys, and such a key is recognized within expressions. The third needs a new kernel, and was not tried.

**Cost.** None known.

**Test.** type_modes.slt, which fails on 0.3.0, and the end of query_unnested_groups.slt.
