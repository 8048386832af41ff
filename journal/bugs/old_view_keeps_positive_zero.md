# A view of 0.1.0 keeps `0` for a sum of `-0`

**Found by.** Tests and checks of other fixes, run by models.

**How it shows.** After a restore of that release's backup, a view's `sum` of only `-0` is `0`, and its query gives `-0`. The view is neither filled again nor listed as outdated.

**Cause.** A sum has a count of its `-0`s, which format 1 did not store. The graph is the same, so the review saw no change.

**Fix.** A sum of floats of format 1 is filled again if it has no history. With history the sign [cannot be told](../fences.md#what-cannot-be-told).

**Test.** `a_sum_of_floats_of_format_1_gets_the_sign_of_its_zero` (keeping).
