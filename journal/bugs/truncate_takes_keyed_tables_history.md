# TRUNCATE of a stream took a keyed table's history

**Found by.** An independent test of the lives of views and of transactions, run by a model.

**How it showed.** A view with a retention read a stream and a keyed table, and a rollup read that view. `TRUNCATE` of
the stream succeeded, and the rollup lost what the keyed table's expired rows had given it.

**Cause.** `Catalog::rests_on` looked only at streams, so the view counted as made of the truncated stream alone.

**Fix.** It counts every table. The statement is refused with `55000`, as it is with a second stream. Entries of
earlier formats keep their old outcome.

**Cost.** The catalog does not know a view's shape. So a stream that is only joined with a keyed table, below a view
with a retention whose reader has history, now needs `WITH (forget_expired)` too, though nothing more would be lost.

**Test.** `view_keyed_history.slt`.
