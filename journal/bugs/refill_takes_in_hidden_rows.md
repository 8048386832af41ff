# A view that was filled again gained hidden rows

**Found by.** An independent test of the fixes to holds and `TRUNCATE`, run by a model.

**How it showed.** A view was created while a hold hid an expired row. While another view failed, the `TRUNCATE` of a
second table filled it again, and its sum went from 1 to 51 for good.

**Cause.** A new cohort got the held rows whenever a view of their stream failed, whatever its views had gone without.

**Fix.** A view that is filled again, or that takes another's place, also goes without what it lacked before.

A cohort gives all its views the same rows, which was behind a suspicion too: a view that was replaced in the same fill
as a block's new view shared that one's start, and kept rows that had expired since. Where a new view may be due rows that
such a view must not get, the new one now waits for the next fill.

**Wrong guess.** A merge was suspected of the same. It never gets held rows, since it counts retention from its own start.

**Cost.** Such a new view is filled after the other, not with it.

**Test.** `view_holds.slt`, which fails on the build before. In the meta group's tests,
`a_view_that_is_replaced_beside_a_blocks_view_does_not_share_its_start` and `a_merge_during_a_failure_gets_no_held_rows`.
