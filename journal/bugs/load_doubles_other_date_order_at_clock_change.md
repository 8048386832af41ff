# `load` doubled a file in another date order if it has a repeated hour

**Found by** an independent test of the operator's tools, run by a model.

**How it shows.** New York's 7 November 2027 is loaded as JSON Lines, and then as CSV with the wrong `--date-order`, both with `--clock-change in-order`. Each row is there twice. The day before is refused.

**Cause.** `Source::end_row` settles a local time in the cell, but not in the cell's other readings. So those hash the repeated hour unsettled.

**Fix.** Each reading follows the repeated hour with a state of its own, whose refusals do not count.

**Test.** `nor_is_one_whose_day_has_an_hour_twice` (commands).
