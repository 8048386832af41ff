# A view of 0.3.0 kept a wrongly rounded constant

**Found by** an independent test of the fixes to the planner, run by a model.

**How it showed.** After the upgrade, a view of `(ARRAY[1::float8, 2.5])::int[]` had `{1,2}`, its query gave `{1,3}`, and nothing marked the view.

**Cause.** The recall looked for the cast, but a cast of constants is folded away.

**Fix.** A view is also recalled if its old and its new plan each have a constant array that the other lacks.

**Not fixed.** A view that joins on the year of an infinite time gives a count where its query fails. A recall would fence every view that joins on a field of a time, nearly all of them sound. A backfill without a fence cannot mend those with history, and marking them for one would refuse their erasures for good.
The script first seemed to hold for this too, but only because both of its views were refilled together.

**Test.** A case of `a_view_that_may_be_wrong_is_recalled_and_its_sound_neighbour_is_not` (views). Only the script was seen to fail without the fix.
