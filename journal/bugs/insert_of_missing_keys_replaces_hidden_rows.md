# An insert of missing keys replaces hidden rows

**Found by.** An independent test of the fixes to expiry, run by a model.

**How it shows.** `INSERT ... WHERE NOT IN` overwrites a held key. No release had this.

**Cause.** The first fix for [held rows](../hidden-rows.md#what-failed) hid them from queries, while writes still took their keys.

**Fix.** Hiding in keyed tables was taken back.

**Test.** The finder's script holds. `view_holds.slt` and `view_expired.slt` test the rule that is left.
