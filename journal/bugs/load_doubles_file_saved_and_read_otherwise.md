# `load` doubles a file that is both saved and read in another way

**Found by.** Tests and checks of other fixes, run by models.

**How it shows.** A loaded CSV is saved as Latin-1, and loaded with a `--null` that matches a value in every row. The stream then has 200 rows for 100. With the encoding alone it is skipped.
Another format was seen to do the same, and is not in the script.

**Cause.** Not traced. `load` knows a file by its bytes or by its values, and here both differ.

**Not fixed.** No fix was tried.

**Test.** [The script](../../scripts/bugs/open/load_doubles_file_saved_and_read_otherwise.py) is an expected failure.
