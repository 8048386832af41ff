# `load` doubles two kinds of file that are read into more columns

**Found by** an independent test of the fixes to `load`, run by a model. [A script](../../scripts/bugs/open/load_doubles_skipped_file_read_otherwise.py) shows it.

**How it shows.** After `ADD COLUMN`, the same command loads again a file that it had skipped as another's copy, or a grown one that had ended with a blank line.

**Cause.** A skipped file's own bytes are not recorded (`Start::Known` in `files/history.rs`). The hash of a file's beginning includes its last line ends (`files/beginnings.rs`).

**Not tried yet.**
