# A reader took an old backlog's late changes in silence

**Found by.** The model that wrote the one clock, and an independent test by another.

**How it showed.** After an upgrade, a reader had changes that its source had never shown. One that 0.2.0 had listed as `outdated` for that was no longer listed.

**Cause.** Format 3's backlogs are taken whole, at the time at which that release had stopped them. Nothing read its marks.

**Fix.** [Such a reader is fenced](../fences.md#late-changes-from-format-3s-backlogs).

**Test.** `a_cluster_of_format_3_loses_no_change_that_waited` and `a_reader_that_format_3_had_marked_for_a_late_change_is_fenced_once`.
