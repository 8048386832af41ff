# `unnest` mixes the elements of rows that tie

**Found by.** An independent test of the fixes to SQL, run by a model.

**How it shows.** Two tied rows of `{3,1}` give 3, 3, 1, 1. No release had this in a query.

**Cause.** [The fix for a subquery's order](unnest_loses_subquerys_order.md) sorted by its keys and the place in the list.

**Fix.** Rows are numbered first. That page has the cost, and an error beyond a `LIMIT` that is still open.

**Test.** That of the first fix, with tied rows.
