# Two racing changes of `write_id_retention` left names under the shorter one

**Found by.** A reading of [the fix for a raise](raised_name_retention_doubles_a_write.md), by a model.

**How it showed.** Two connections lowered 10 days to 2 and to 5 at once. The setting ended as 5 days, and a saved name had 2 left.

**Cause.** Each change judged by the value that it had read first, and each cut the regions' stay to its own.

**Fix.** Each change ends by reading the setting, and having the regions keep their names for that long. The last to end makes up for both.

**Not taken.** Setting only if the old value still holds. A delayed cut could still follow the other's raise, and only clocks would tell their order.

**What is left.** That last step is not repeated, so a race is not made up for if its gateway dies just then, or a region has no majority.

**Cost.** Every change, and a restore, writes an entry in each region. Older names last for the new retention from then on.

**Test.** `a_saved_name_follows_whichever_of_two_racing_retentions_stays`.
