# A `DELETE` takes rows that its copy did not see

**Found by.** An independent test of the fixes to expiry, run by a model.

**How it shows.** While a view fails, a block copies one row aside and deletes two. No release had this.

**Cause.** The first fix for [held rows](../hidden-rows.md#what-failed) hid them from queries, but not from corrections.

**Fix.** A stream's held rows are hidden from every statement alike.

**Test.** The finder's script holds. `view_holds.slt` and `view_expired.slt` test the rule that is left.
