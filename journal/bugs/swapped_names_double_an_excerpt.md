# After two columns swap names, `load` doubles an excerpt

**Found by.** An independent test of files, run by a model. 0.3.0 has it too.

**How it shows.** 400 rows are loaded, `import` and `export` swap names, and 200 of the same lines under a new name are saved again.

**Cause.** From reading the code: a load's columns are compared with today's by id, and a field fills the column that has its name today. So the file is hashed with the two fields crossed.

**Open.** Reading the names as the load did would miss an export from after the swap, whose header has today's names. A file would have to be read both ways, and a load has only one shape. That was not built.

**Closed.** [`load` now asks the table](../asking-the-table.md), and refuses the file unless it is told `--new`. The test is `a_file_is_refused_if_only_the_table_shows_its_rows_unless_it_is_said_to_be_new` (`altered.rs`).
