# One wrong clock made a sound cluster look stopped

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** With the answering node's clock an hour ahead, `status` said that no epoch had committed for 3600 s. With it
behind, the age was always 0. The metrics of an epoch's age had the same fault.

**Cause.** The age was that node's wall clock less the epoch's time.

**Fix.** `Cluster::epoch_age` serves all three. It counts from when the node learned of the epoch, and uses the wall
clock only where that agrees within 5 s.

**Not taken.** The coordinator's clock, which may be the wrong one.

**Cost.** A node that starts while epochs are stopped counts their age from its start.

**Test.** `an_epochs_age_does_not_follow_a_clock_that_is_an_hour_wrong` (cluster).
