# A file that joined two loaded ones doubled the second

**Found by.** An independent test of clients, run by a model.

**How it showed.** January and February were loaded, and then a file of January to March. It counted as January grown, and February was
saved twice.

**Cause.** Every load that was shorter than the file's beginning was taken to have been weighed when that beginning was loaded. It
may have come later, or share rows only with the rest of the file.

**Fix.** The fingerprint notes where each sampled row first is. A shorter load that the file overlaps refuses it if one of the shared rows
is first found behind the beginning.

**Not chosen.** Refusing for any overlap. A file that was loaded with `--again` over a shorter one could then never grow.

**Cost.** The new rows must be put in a file of their own. The overlap is judged by a sample, as for any edited file.

**Test.** `a_file_that_joins_earlier_ones_adds_none_of_them_again` in `tidemark/tests/commands/files/counting.rs`.
