# `load` doubled a grown file with other line ends, and a rewritten one

**Found by.** Leads from an independent test of the fixes to `load`, run by a model.

**How it showed.** With other flags or after `ADD COLUMN`, a grown file was loaded whole if its former last line now ended in CRLF.
So was a longer Parquet file after `ADD COLUMN`, and a renamed file whose load was of format 2.

**Cause.** [Such a file was known by its first bytes](load_doubles_grown_file_read_otherwise.md), and those had changed or were not sought.

**Fix.** A text is hashed as its lines, whatever their ends. The hash of a load of format 2 is sought under any name, and with the usual
endings in place of the line's own. A load also records its table's width, and a later file's rows are hashed as cut to that
(`files/narrower.rs`). For an older load from the same path, the eight widths below today's are tried.

**Not chosen.** Cutting rows to every width. That is quadratic in the columns, and takes a file with a filled-in column for a repeat.

**Left.** [What older releases did not record](load_misjudges_older_loads.md).

**Cost.** Into a table with loads of Parquet or format 2, a text's every line takes up to three more digests. Each earlier width hashes the rows once more. Neither was timed.

**Test.** `a_grown_file_is_known_however_its_lines_end_now` and `a_rewritten_file_is_known_after_its_table_has_gained_a_column`.
