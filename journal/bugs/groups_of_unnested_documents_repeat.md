# Groups of unnested documents came many times

**Found by.** An independent test of SQL against PostgreSQL, run by a model.

**How it showed.** After a join or window on a `jsonb[]` of over 4 MB, grouping by its elements gave each group many times, each with part of its count.

**Cause.** The planner took any operator that it did not list to keep its rows' keys. After `unnest`, the list's name means its elements, so it skipped the exchange.

**Fix.** `unnest` drops the keys that read its lists, and an operator that is not listed keeps none.

**Cost.** Those queries make the exchange that they need.

**Test.** query_unnested_groups.slt, which fails on 0.3.0.
