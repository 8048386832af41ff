# A replacement that waited took its readers' first history

**Found by** an independent test of views, run by a model.

**How it showed.** A view was replaced `WITH (forget_expired)` while another backfill ran. Its first rows expired during the wait, and its reader lost them. Had one expired before the statement, the reader would have kept all.

**Cause.** Which readers are rewired is decided when the statement is logged. [The second look](replacement_is_refused_as_rows_first_expire.md), as the backfill starts, skipped statements with `forget_expired`.

**Fix.** Such a statement gets `40001` too, but only if a new one would rewire that reader (`catalog/src/history.rs`).

**Cost.** One more try. It takes effect when the upgrade finishes.

**Test.** A case of `a_replacement_whose_reader_gains_history_before_its_fill_is_to_be_run_again` in the catalog. Only the script was seen to fail without the fix.
