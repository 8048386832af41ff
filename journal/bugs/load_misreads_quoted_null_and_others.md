# `load` misread four kinds of value

**Found by.** An independent test of files, run by a model.

**How it shows.** A quoted `"NA"` becomes NULL under `--null NA`. Beside nested values, the string `"123"` becomes a number. A repeated hour passes inside an array. An infinity in nanoseconds becomes a day in 2262. And a row that breaks a `CHECK` is not named.

**Cause.** Each was read by a rule for other input. Checks run on whole batches.

**Fix.** A column that mixes strings and other documents is refused, and so is that infinity. An array's times are settled one by one. `COPY` halves a refused batch to find the line.

**Failed attempt.** The word in quotes was text, unless the row's numbers were quoted too. That [misread files that quote everything](quoted_null_word_becomes_text.md), and was undone. This part is open: `scripts/bugs/open/small_wrong_values.py`.

**Test.** The last three tests of `tidemark/tests/commands/files/doubts.rs`, which failed without the fix, and one in `files/shown.rs`, which was not run without it.

**Cost.** A file that was misread so is now refused as one with other values.
