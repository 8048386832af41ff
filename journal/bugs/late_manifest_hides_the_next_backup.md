# A late manifest hides the next backup

**Found by.** An independent test of the fixes to backups, run by a model.

**How it shows.** A killed backup's manifest reaches the store after the next backup has taken its number. The one after that deletes the good one's files.

**Cause.** Of two folders with one number, the last by name was taken.

**Fix.** The one with the later epoch is taken, and the other is tidied away.

**Test.** `a_manifest_that_arrives_late_hides_no_later_backup`. It was run only with the fix, and the finder's script both ways.

**Cost.** None.
