# An error in another source let out the late changes that were parked for a suspended reader

**Found by** an independent test of the fixes for views, run by a model. The last release does not have the bug.

**How it showed.** A view with a retention had a suspended reader, and a late reading was dropped. Another reader also read a second view, which then failed for a moment. The readers counted the late reading, and were listed as outdated.

**Cause.** Any error under a reader released the parked changes, also one that they could not heal.

**Fix.** The same as for [a running reader's failure](rewound_clock_counts_late_row_in_silence.md). If the reader with the other source is itself the one that was behind, the changes stay parked until it has no error, since that error may hide its own.

**Test.** `an_error_of_a_readers_other_source_lets_out_no_late_change` in `views`, which was seen to fail.
