# A view that was created is called dropped

**Found by.** An independent test of the core under faults, run by a model.

**How it showed.** `CREATE MATERIALIZED VIEW` on a paused node gave `57014`, which says that nothing was saved, though the view was live.
Its source had been replaced before the node looked again. The last release has it too.

**Cause.** `await_view` asks the current catalog whether the view's id was dropped, and the reader of a replaced view gets a new id.
`cancel_view` judges in the same way.

**Fix.** If the id is gone, `await_view` searches the catalog's versions for the one that ended the creation, and judges by that. They are kept for
eleven minutes, and after that the outcome is `40003`. A cancel claims only a view that was still being created just before it.

**The same mistake.** A `TRUNCATE` reported the stream's last failure, which a later one may have cleared or caused. It now succeeds exactly if the
stream has been truncated since it began.

**Not taken.** Listing dropped views among the failures. That list is short, and a view that had left it would be called live.

**Cost.** A few fetches of old catalogs, only for a view that is gone.

**Test.** `a_view_that_was_live_has_been_created_whatever_became_of_it_since`. The change to `TRUNCATE` has no test of its own.
