# A replacement is refused as a reader's rows first expire

**Found by** the history check, run by a model with `--timed`.

**How it showed.** A view was replaced just as its first rows expired. The statement got `55000`, which said that a reader would lose its history and advised `forget_expired`. The manual says that readers keep theirs.

**Cause.** Which readers are rewired is decided when the statement is logged. One that gains history before the backfill starts is by then set to be backfilled too, so the statement is given up.

**Fix.** If only readers would lose something, the code is `40001`. The next try rewires them, or says why it cannot. Entries of format 4 keep the old error, which the catalog stores.

**Not chosen.** Rewiring every reader that may come to have history would need no retry, but changes how all such replacements run.

**Cost.** None.

**Test.** `a_replacement_whose_reader_gains_history_before_its_fill_is_to_be_run_again` in the catalog. It fails without the fix.

**A fault of the check, found beside it.** Its dashboards read a view without `read_held`, and were sometimes judged as if they had set it. So a leap of the clocks gave a false alarm. They are now judged as ordinary reads.
