# `load` doubled rows after an `--again`

**Found by** an independent test of the fixes to SQL and clients, run by a model. It was never released.

**How it showed.** A path was loaded again with other rows. An archived copy of what it had held then passed for a shorter file that had
grown, and the table had 250 rows for 200.

**Cause.** [`--again` retires its path's earlier records](load_refuses_grown_after_again.md), and a file that began with any unretired load ignored all retired ones.

**Fix.** A retired record is ignored only by a file that begins with a later load from that record's own path. If the file is exactly the retired
one, it is refused, since nothing says which of its rows were deleted.

**Cost.** A file that was cut, loaded again, and grew back to exactly what it was needs a `DELETE` and `--again`.

**Test.** `a_load_that_another_overtook_with_again_is_not_added_twice` (commands).
