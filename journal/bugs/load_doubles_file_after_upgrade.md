# A file was loaded again after an upgrade

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** Release 0.1.0 loaded a file with a column of `""`. After the upgrade the same command loaded it
again, as a changed file.

**Cause.** That release read `""` as NULL, so no row was recognised, and its records have no hash of the file's bytes.

**Fix.** A file that is not recognised is refused if only that release has loaded from its path. A copy under another
name is still not recognised.

**Wrong guesses.** Comparing the counts of rows would miss a file that has grown.

**Cost.** A job that reuses one path for new rows needs `--again` once.

**Test.** `a_file_that_the_first_release_may_have_read_otherwise_is_not_added_again` in
`tidemark/tests/commands/files/counting.rs`.
