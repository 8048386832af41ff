# load dropped rows of NULLs

**Found by.** A reading of the code, and then an independent test of clients and files, both by a model.

**How it showed.** A row of NULLs in a file with CRLF, and a NULL in a file of one column, were left out with exit 0.

**Cause.** CRLF or another delimiter than the comma was taken as the sign of a spreadsheet, whose empty rows are gaps.
Python's `csv` writes CRLF too.

**Fix.** A line that could be a row of NULLs is refused until `--empty-rows` settles it, unless `export` has marked the
file.

**Cost.** Spreadsheets with gaps need `--empty-rows skip`, unless a `NOT NULL` column shows that they are gaps.

**Test.** Cases of `points_and_empty_rows_are_read_only_where_the_file_settles_them` in
`tidemark/tests/commands/files/counting.rs`.
