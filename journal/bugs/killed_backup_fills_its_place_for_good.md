# A killed backup fills its place for good

**Found by.** An independent test of backups, run by a model.

**How it shows.** Its files leave no room for the next one, which leaves its own too.

**Cause.** Tidying came only after a success.

**Fix.** It comes first.

**Test.** `a_killed_backups_files_go_before_the_next_needs_their_room`. It was run only with the fix.

**Cost.** None.
