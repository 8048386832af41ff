# A replacement slowed every epoch of its fill

**Found by.** An independent test, run by a model.

**How it showed.** A view with a costly last expression was replaced under a reader with history. Each write took tens
of seconds to reach an unrelated view.

**Cause.** Any epoch may be a fill's last, so each computed all rows of both views, only to measure them.

**Fix.** It computes rows for a quarter of one task's time, and takes the rest to be like those. The replacement is
refused if its one exchange would take over three times `view_time_limit`.

**Cost.** The size is an estimate for costly views. The one epoch of the exchange still computes both views whole: 17 s
in that case, in a debug build on a busy machine.

**Test.** `a_replacement_is_measured_by_a_sample_and_refused_if_its_exchange_is_too_much`.
