# `--with-views` dropped history unasked after a joined table got a shorter retention

**Found by.** An independent test of backups, run by a model.

**How it shows.** The command succeeds, and a total lacks the old rows of the table that was not restored.

**Cause.** History was judged by the backup's retentions.

**Fix.** [As for a hold](with_views_loses_history_of_a_held_view.md).

**Test.** `history_is_not_given_up_unasked_however_it_has_come_to_expire` (`tidemark/tests/keeping/one_table.rs`), which failed without the fix.

**Cost.** If that table had no retention in the backup, nothing says how old its rows were, so the flag is needed in any case.
