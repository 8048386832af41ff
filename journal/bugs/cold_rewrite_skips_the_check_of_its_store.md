# After `RESET cold_store`, an object was rewritten under a missing mount

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** One row was deleted while the share was not mounted. Its object was written again on the local disk, and the sound one was later deleted from the share.

**Cause.** The marker was read for the store that was set, not for the one that was written to.

**Fix.** Every upload first chooses its folder, and [checks the store](cold_rows_go_under_a_missing_mount.md) of that folder.

**Cost.** None beyond that check's.

**Test.** `after_a_reset_no_object_is_rewritten_in_a_store_without_its_marker`.
It fails against the program of 0.3.0.
