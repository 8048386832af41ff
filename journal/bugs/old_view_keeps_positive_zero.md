# A view of 0.1.0 keeps `0` for a sum of `-0`

**Found by.** Tests and checks of other fixes, run by models.

**How it shows.** After a restore of that release's backup, a view's `sum` of only `-0` is `0`, and its query gives `-0`. The view is neither filled again nor listed as outdated.

**Cause.** Not traced. The upgrade seems not to count such a sum as changed.

**Not fixed.** No fix was tried.

**Test.** [The script](../../scripts/bugs/open/old_view_keeps_positive_zero.py) is an expected failure.
