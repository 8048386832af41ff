# `load` doubles two kinds of file that are read into more columns

**Found by** an independent test of the fixes to `load`, run by a model.

**How it shows.** After `ADD COLUMN`, the same command loads again a file that it had skipped as another's copy, or a grown one that had ended with a blank line.

**Cause.** A skipped file's own bytes were not recorded (`Start::Known` in `files/history.rs`). The hash of a file's beginning included its last line ends (`files/beginnings.rs`).

**Fix.** A skipped file's hashes are added to the record of the load whose rows it has. A text's hash ends with its last line that is not blank.
`a_file_that_was_skipped_as_a_copy_is_not_added_when_it_is_read_in_another_way` and `a_grown_file_that_is_read_in_another_way_is_not_added_again` show both.

**Cost.** The first skip of each spelling rewrites that record, which grows by about 75 bytes.

**Left.** Formats 1 and 2 noted no skipped files, and hashed the blank lines too. Such a file is [known by its rows under the earlier columns](known_older_loads_are_misjudged.md).
