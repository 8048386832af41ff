# `load` doubles a file in another date order if it has a repeated hour

**Found by** an independent test of the operator's tools, run by a model.

**How it shows.** New York's 7 November 2027 is loaded as JSON Lines, and then as CSV with the wrong `--date-order`, both with `--clock-change in-order`. Each row is there twice. The day before is refused.

**Cause.** `Source::end_row` settles a local time in the cell, but not in the cell's other readings. So those hash the repeated hour unsettled.

**Still open.** Settling depends on the rows before, and can refuse the file. Each reading needs a state of its own whose refusals do not count. There was no time to try that.

**Test.** `scripts/bugs/open/load_doubles_other_date_order_at_clock_change.py`, an expected failure.
