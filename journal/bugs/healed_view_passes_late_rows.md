# A view that had healed passed on late rows while it or a reader was suspended

**Found by** an independent test of the fixes for late changes, run by a model. The last release has the bug too.

**How it showed.** A view with a retention failed while it or one of its readers was suspended, and its bad row was deleted at once. A row then expired, and got a late reading.
All readers counted that, even those that never stopped. None was listed as outdated.

**Cause.** The failure gives the view a hold, which lasts while any view over it is suspended, behind or being filled. On a stream that only keeps hidden rows,
but on a view it stopped the retention's clock for every reader.

**Fix.** The owners heed a view's hold only while some view that reads it has a stored error. They already tell each other of those in every epoch, so nothing new is stored.
Once the clock goes on, late changes are parked for the reader that lags, as if there had been no failure.

A second failure would then have let the parked changes out to all readers, since any hold did. They now stay parked while the error is the view's own: they cannot heal that.

**Design not built.** Ending the hold in the meta group once no running view fails. The suspended reader may be the one that fails, and its error is hidden by its backlog.
Readers in other cohorts would then miss the correction.

**What is left.** [A reader that fails and is behind](failing_reader_passes_late_rows.md).

**Cost.** Two more small letters for each reader that fails or lags, in each partition and epoch. Not measured.

**Tests.** `a_view_that_has_healed_drops_late_changes_whichever_view_is_suspended` and
`readers_of_a_view_that_fails_now_and_then_count_what_they_would_have_without_a_suspension` in `views`.
Two older tests set a hold by hand, and relied on it without any error. One now has a failing reader. The other demanded that a late deletion pass after
the reader had healed, and now demands that it pass before, and be dropped after.
