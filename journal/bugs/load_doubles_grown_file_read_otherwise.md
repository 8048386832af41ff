# A grown file was loaded whole once it was read in another way

**Found by.** An independent test of clients, run by a model.

**How it showed.** The same `load --skip-extra-columns` of an append-only file, before and after `ADD COLUMN`, gave 2,010 rows for 1,010, and exit 0.
Another `--null`, `--date-order` or `--encoding` did it too.

**Cause.** Every row had other values, and the file's own hash was compared only with that of a whole file.

**Fix.** A load records the length and hash of its text, unpacked. A file that begins with that text, but not with those rows, is refused
(`files/beginnings.rs`). A load of format 2 has no length, so its hash is sought at each line's end, until the path has a newer load.
The text is hashed after the rows are read. Before, a growing file could have had only its header, with which every later file begins.

**Not covered.** Parquet, which is rewritten to grow, and a compressed or renamed file whose only load is of format 2.
[A later fix](load_doubles_rewritten_file_read_otherwise.md) has all but the compressed one.

**Cost.** A load of text into a stream reads the file once more, and unpacks it if it is compressed. A sample has one more word.

**Test.** `a_grown_file_that_is_read_in_another_way_is_not_added_again`.
