# A new view took back rows that it never had

**Found by** an independent test of the core, run by a model, in two ways.

**How it showed.** A `DELETE` ran just as a view of an expiring stream began to fill. The view then counted 98 of 100 fresh rows, for good. It took either
an unrelated view that was catching up in order, or a coordinator that died with its clock a few seconds ahead.

**Cause.** A fill goes without the rows that have expired when it starts. Its epoch could be pinned before that time: it repeated the last
epoch's time, which [this round's fix of backlogs](known_kw1_backlog_counts_late_change.md) had added, or a new coordinator began it again by its own clock.
The table then showed rows that the view lacked, and their deletions reached the view.

**Fix.** An attempt's time is decided once, before anything uses it, and is never before an aborted attempt's (`time_of_attempt` in `meta/src/state.rs`).
Entries of format 2 replay as they did.

**Cost.** After such a failover `now()` can stand still for up to 5 s.

**Tests.** `a_fill_starts_at_the_time_that_its_epoch_repeats` and `no_epoch_is_earlier_than_an_aborted_attempt_that_started_a_fill` (meta), both seen to fail before.
