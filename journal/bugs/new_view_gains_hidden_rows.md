# A new view gains hidden rows

**Found by.** An independent test of the fixes to expiry, run by a model.

**How it shows.** A replaced view shows 2010 where its query gives 10. No release had this.

**Cause.** The first fix for [held rows](../hidden-rows.md#what-failed) hid them from queries, but not from every backfill.

**Fix.** Backfills go by the same rule as statements.

**Test.** The finder's script holds. `view_holds.slt` and `view_expired.slt` test the rule that is left.
