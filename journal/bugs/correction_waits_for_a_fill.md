# `UPDATE` and `DELETE` waited for a fill

**Found by.** A reading of the code, by a model.

**How it showed.** A correction of a stream returned only once every view of that stream had been filled, and got `40001` after five minutes.

**Cause.** A filling cohort has only the rows above a position in each region, and that moves with every epoch. So the stream was frozen.

**Fix.** The fill [pauses for the correction](../paused-fills.md), which spares the cohort the rows that it has not read.

**Test.** `a_stream_is_corrected_while_a_view_of_it_is_filled` in `crashes`.
