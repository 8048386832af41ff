# An interrupted `--again` skips its later files

**Found by.** An independent test of `load` and `export`, run by a model.

**How it shows.** After a `DELETE`, `load --again` of three files stops in the second. The run that it advises skips the third, and exits 0.

**Cause.** Each file's record was reset only in its turn.

**Fix.** With `--again`, all files are checked and get their records before any row is saved.

**Test.** `a_plain_run_finishes_all_the_files_of_an_interrupted_again`. The original script fails on 0.3.0 and holds now; this test was run only with the fix.

**Cost.** With `--again`, the temporary copies of all objects and pipes exist at once.
