# `load` doubles a file that has another format and another reading (open)

**Found by** a check of [an earlier fix](load_doubles_file_saved_and_read_otherwise.md), run by a model.

**How it shows.** A CSV is loaded with `--date-order dmy`, saved with semicolons, and loaded with `mdy`. Every row is there twice.
By the code `--decimal` does the same. The same test with `--time-zone` holds, but that flag may double a file whose format spells its times otherwise.

**Cause.** `load` knows a file by its text or by its rows, and here both differ in every row. It is new by the manual's rule, as is one that is also edited.

**Fix.** None, and none was tried. It would take a hash for each other reading.

**Test.** `scripts/bugs/open/load_doubles_file_in_another_format_and_reading.py`, as an expected failure.
