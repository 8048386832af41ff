# A second header drops the rows above it

**Found by.** An independent test of `load` and `export`, run by a model.

**How it shows.** A file has a title, a header, ten rows and a wider header. One row of eleven is saved.

**Cause.** The best of the first 20 lines was the header, even below another one.

**Fix.** A line that is mostly names of columns is no title. If a better one follows, the file is refused, and both lines are named.

**Test.** `a_file_that_may_be_misread_is_refused_with_the_cause`. The original script fails on 0.3.0 and holds now; this test was run only with the fix.

**Cost.** None.
