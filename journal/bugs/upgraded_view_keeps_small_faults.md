# A view of 0.3.0 kept a wrongly rounded constant

**Found by** an independent test of the fixes to the planner, run by a model.

**How it showed.** After the upgrade, a view of `(ARRAY[1::float8, 2.5])::int[]` had `{1,2}`, its query gave `{1,3}`, and nothing marked the view.

**Cause.** The recall looked for the cast, but a cast of constants is folded away.

**Fix.** A view is also recalled if its old and its new plan each have a constant array that the other lacks.

**Not fixed in format 5.** A view that joins on the year of an infinite time gives a count where its query fails. A recall would fence every view that joins on a field of a time, nearly all of them sound. A backfill without a fence cannot mend those with history, and marking them for one would refuse their erasures for good.
The script first seemed to hold for this too, but only because both of its views were refilled together.

**Test.** A case of `a_view_that_may_be_wrong_is_recalled_and_its_sound_neighbour_is_not` (views). Only the script was seen to fail without the fix.

## The year of an infinite time, in format 6

**Wrong guess.** We took it that a recall would have to fence every view that joins on a field of a time. Of 14 shapes that were run under the rules of both formats, only two differ: those in which a rollup has a condition on such a key and the other side. The rest fail openly, or agree.

**Fix.** A recall of format 6 looks for just that in the stored graph. Each recall now names the format that brought it, so a view that was accepted after an earlier one is not fenced for that again.

**Cost.** A view of that shape from 0.3.0 is fenced until it has been backfilled or accepted, even if no time was ever infinite.

**Test.** `a_view_of_format_4_is_recalled_just_if_it_overlooks_an_infinite_time` (views) demands a fence exactly where the old and the new graph answer differently. It has not been run without the fix. The script, with a view of the real 0.3.0, fails on 0.4.0 and holds now.

**Left.** A replacement that keeps its history may go on under the old rules, if the new ones make other groups. It then keeps this fault, as it would that of any other recall. That was read in `rules_for`, and not tried.
