# An upgrade missed views whose casts had changed

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Views of 0.1.0 cast text to a time or an interval, or a numeric to `real`. After the upgrade none was
rebuilt or listed, and deleted rows stayed in them.

**Cause.** The cast's kernel had been changed in place, so a deletion took back another value than was stored. The
review compared only graphs, which were equal, and ran only once.

**Fix.** Each view records the format that reviewed it, and is [reviewed again](../upgrade-review.md) at each upgrade. A
view in a cohort of layout 1 that has one of those casts counts as changed. Taking the casts back would have spoiled the
state that format 2 wrote.

**Cost.** Such a view is filled again. One with history is listed as outdated, and a deletion from it can still take
back the wrong value.

**Test.** `a_view_of_format_1_with_a_changed_cast_is_changed` (views).
