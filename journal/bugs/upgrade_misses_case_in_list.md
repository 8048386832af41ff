# An upgrade from 0.1.0 missed views with a `CASE` in an `IN` list

**Found by** an independent test of upgrades, run by a model.

**How it showed.** A view with `x IN (7, nullif(y, 0))` kept its old, wrong values and was not listed. After `DELETE FROM t` it still had rows.

**Cause.** 0.1.0 took such an item for a constant. That was mended where an expression is compiled, so the graph is the same, and the review compares graphs.

**Fix.** A view of layout 1 counts as changed if it has a `CASE` and an `IN` with a column among its items. Looking only at the items would miss a `CASE` that a subquery names.

**Cost.** A view in which the two have nothing to do with each other is filled again, or listed, too.

**Test.** `a_view_of_format_1_with_a_case_in_a_list_is_changed`.
