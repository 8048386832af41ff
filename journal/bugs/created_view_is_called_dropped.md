# A view that was created is called dropped

**Found by.** An independent test of the core under faults, run by a model.

**How it showed.** `CREATE MATERIALIZED VIEW` on a paused node gave `57014`, which says that nothing was saved, though the view was live.
Its source had been replaced before the node looked again. The last release has it too.

**Cause, from reading.** `await_view` asks the current catalog whether the view's id was dropped, and the reader of a replaced view gets a new id.
`cancel_view` judges in the same way.

**Not fixed.** No attempt has been made yet. [Its script](../../scripts/bugs/open/created_view_is_called_dropped.py) runs as an expected failure.
