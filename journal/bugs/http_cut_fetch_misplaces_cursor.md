# A `FETCH` that was cut over HTTP left its cursor too early

**Found by** an independent test of the fixes to clients, run by a model.

**How it showed.** After `FETCH 50000`, cut at `max_rows`, the next `FETCH` gave row 8,193.

**Cause.** A cursor moves as its rows are taken, and the rest were dropped at the cut.

**Fix.** They are taken and discarded.

**Cost.** Such a `FETCH` takes as long as over the other protocols.

**Test.** `a_fetch_that_is_cut_moves_its_cursor_all_the_way` (gateway).
