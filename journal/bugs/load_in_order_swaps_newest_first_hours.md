# `--clock-change in-order` swapped the readings of a repeated hour

**Found by** an independent test of 0.2.0, run by a model.

**How it showed.** In an hourly file with its newest row first, the two readings of 02:00 got each other's instants. Quarter hours that were
stamped by their ends all got the earlier ones. A file of two meters, sorted by time, was refused.

**Cause.** Only rows inside the repeated hour were remembered, and any equal time began the second pass.

**Fix.** [The rows around the hour](../known-files.md#the-repeated-hour) give the file's direction, and how many rows a time has.

**Test.** Those of `files/in_order.rs`, and `readings_of_a_repeated_hour_keep_their_order_whichever_way_the_file_runs` (commands).
