# `load` doubled a respelled file after its table had gained a column

**Found by** an independent test of the commands, run by a model.

**How it showed.** 100 rows with `5.50` were loaded, and the table gained a column that their file had. The file was saved again with `5.5` and ten more rows. `load` succeeded, and left 210 rows.

**Cause.** `Narrower` compared the first columns only as they were spelled, although every new load also records a digest of its values.

**Fix.** It compares both, so such a file is refused as one with the old spelling is. A load of an earlier release has recorded no values, and is still known only by its spelling here.

**Cost.** One more hash of a file's first rows for each width that its table has had.

**Test.** `a_respelled_file_is_known_after_its_table_has_gained_a_column` (commands).
