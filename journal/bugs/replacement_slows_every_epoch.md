# A replacement slowed every epoch of its fill

**Found by.** An independent test, run by a model.

**How it showed.** A view with a costly last expression was replaced under a reader with history. Each write took tens
of seconds to reach an unrelated view.

**Cause.** Any epoch may be a fill's last, so each computed all rows of both views, only to measure them.

**Fix.** At first it measured a sample, and the one epoch of the exchange still took 17 s. Both views are now [handed over in slices](../handover.md), and nothing is measured.

**Test.** `a_reader_gets_a_large_replacement_in_slices`.
