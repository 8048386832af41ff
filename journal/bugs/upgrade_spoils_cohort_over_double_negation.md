# `NOT (NOT EXISTS ...)` in a 0.1.0 view emptied other views at the upgrade

**Found by** an independent test of the fixes to old views' texts, run by a model. The last release has it too.

**How it showed.** One view of a cohort had `WHERE EXISTS (q)`, and another `WHERE NOT (NOT EXISTS (q))`. After the upgrade the second, and unrelated views made after it, had lost their rows. None was listed as outdated.

**Cause.** A cohort of format 1 has no stored graph, and is planned again from its texts. 0.1.0 parsed `NOT EXISTS` as one negated test, and today's parser as `NOT` around a test.
So the two views no longer shared a join, and the numbers of all later operators shifted.

**Fix.** Texts of format 1 get the negated test. This mends an upgrade straight from 0.1.0. Where format 2 has stored the wrong graph, the views whose vertices have other numbers than their texts give are [fenced](../fences.md), as
`the_views_whose_state_an_earlier_upgrade_renumbered_are_fenced` (views) shows.

**Test.** `a_view_of_format_1_has_the_negation_inside_its_exists` (the SQL crate's views). It was not run without the fix. The finder's script, which needs 0.1.0's binary, fails without it and holds with it.
