# An upsert computes from hidden rows

**Found by.** An independent test of the fixes to expiry, run by a model.

**How it shows.** A query gives 5, and saves 1005 as a part of an `UPDATE`. No release had this.

**Cause.** The first fix for [held rows](../hidden-rows.md#what-failed) hid them from queries, but not from a write's subqueries.

**Fix.** A stream's held rows are hidden from every statement alike, and other hiding was taken back.

**Test.** The finder's script holds. `view_holds.slt` and `view_expired.slt` test the rule that is left.
