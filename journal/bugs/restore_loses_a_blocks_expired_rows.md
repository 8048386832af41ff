# After a restore, a block's unfilled view lacked the block's expired rows

**Found by.** The model that [kept such views in backups](known_kw2_block_commits_in_part.md), as a limit of that fix.

**How it showed.** A block wrote an expired row and created a view, which had no state yet when a backup was taken. After the restore the view lacked that row.

**Cause.** The backup dropped the view's start, which names rows by their positions.

**Fix.** A start is a tier of the backup, as a cohort's omission is, and the restore moves it to where that tier ends. Such a backup's state is always carried over, unless
the restore is told to forget expired rows.

**Cost.** The restored cluster then takes the source's number of partitions.

**Test.** `a_blocks_view_that_has_no_state_in_a_backup_gets_the_blocks_expired_rows_and_no_others`.
