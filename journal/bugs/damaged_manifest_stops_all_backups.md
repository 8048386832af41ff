# A damaged manifest stops all backups

**Found by.** An independent test of backups, run by a model.

**How it shows.** Every later backup fails, also with `--full`, and so does `--list`.

**Cause.** Both had to read the newest manifest.

**Fix.** They pass over a damaged one with a warning. Until `--keep` removes it, no file that it may list is deleted.

**Test.** `a_later_backup_is_whole_whichever_file_of_the_earlier_one_is_damaged`. It was run only with the fix.

**Cost.** None.
