# `load` missed three kinds of overlap

**Found by.** An independent test of files, run by a model.

**How it shows.** It saves again the last 200 rows of a million, half of a file whose rows often repeat, and a respelled file in another zone.

**Cause.** The sample had too few of the 200. Shared rows that repeat were put down to chance. No reading was without the zone.

**Fix.** A load records hashes of runs of 32 rows: its first, its last, and 32 others. They count unless a run comes twice in one of the two files. A file is also compared as it reads in UTC.

**Test.** Three tests in `tidemark/tests/commands/files/repeats.rs`, which failed without the fix.

**Cost.** About 600 bytes for each record. With `--time-zone`, the first pass reads each value once more. Earlier loads have no runs, and two that race are compared only by their samples.
