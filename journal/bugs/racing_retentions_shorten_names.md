# Two racing changes of `write_id_retention` left names under the shorter one

**Found by.** A reading of [the fix for a raise](raised_name_retention_doubles_a_write.md), by a model.

**How it showed.** Two connections lowered 10 days to 2 and to 5 at once. The setting ended as 5 days, and a saved name had 2 left.

**Cause.** Each change judged by the value that it had read first, and each cut the regions' stay to its own.

**Fix.** Each change ends by reading the setting, and having the regions keep their names for that long. The last to end makes up for both.

**Not taken.** Setting only if the old value still holds. A delayed cut could still follow the other's raise, and only clocks would tell their order.

**Second fix.** That last step could fail in silence, if a region had no majority. The statement now gets `40003`, as it does if its gateway dies,
and setting the value again makes up for the race. The step also takes a fresh time, so that the other's delayed cut is void.

**Cost.** Every change, and a restore, writes an entry in each region. Lowering it while a region is down takes effect, but gets that error. Older names last for the new retention from then on.

**Test.** `a_saved_name_follows_whichever_of_two_racing_retentions_stays`, and
`a_retention_is_not_acknowledged_until_every_region_keeps_its_names_for_it`.
