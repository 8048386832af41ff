# Stray quotes join the rows of a table of texts

**Found by.** An independent test of `load` and `export`, run by a model.

**How it shows.** Two stray quotes make one value of three rows, with exit status 0.

**Cause.** The check wanted a number or a date as evidence that the lines are rows.

**Fix.** Lines with just the fields of rows are a doubt unless a value speaks against it.

**Test.** `a_file_that_may_be_misread_is_refused_with_the_cause`. The original script fails on 0.3.0 and holds now; this test was run only with the fix.

**Cost.** A text of several lines that happens to have those delimiters needs `--trust-quotes`.
