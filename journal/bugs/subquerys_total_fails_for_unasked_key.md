# A correlated total overflows for a key that no row asks for

This bug is open.

**Found by.** The model that mended [the same for wide decimals](long_total_fails_for_dropped_key.md).

**How it shows.** `(SELECT sum(y) FROM g WHERE g.k = d.k)` gives `22003`, as a query and as a view, if a key that `d` lacks has two doubles of 1e308.
So it does for numerics of over 4,096 digits.

**Cause.** A subquery that only equates keys is computed for all of them.

**Weighed, and not built.** The fix for wide decimals joins the subquery to the asked keys first. Where its aggregate cannot then be split, as beside
`stddev` or over a union, a view would keep every row of its stream. That is too much for a type as common as doubles.
The better way is to hand the unrounded sum past the join, to a new stored function that rounds it.

**Test.** `scripts/bugs/open/subquerys_total_fails_for_unasked_key.py`.
