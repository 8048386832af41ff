# One refused view spoiled a restore

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** A backup of 0.1.0 with such a view was restored into a cluster with another number of partitions.
Every view gave `53400`, and the refused one never came back.

**Cause.** The restore chose to fill all views again, in one cohort that could not be planned.

**Fix.** The restore reviews the backup's views first, and carries their state if one is refused. With
`--forget-expired` it still fills them, but only after the review, and [without the refused
one](truncate_under_refused_view_hangs.md).

**Not taken.** Looking only at the stored standing: a backup of 0.1.0 has none.

**Cost.** The new cluster takes on the backup's number of partitions.

**Test.** `the_state_of_a_view_that_is_now_refused_is_carried_into_any_cluster`.
