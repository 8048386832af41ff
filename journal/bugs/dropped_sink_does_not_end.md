# A dropped sink went on sending

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** 19 of 20 sinks sent a row that was inserted after `DROP SINK`. Some left a transaction open for a minute.

**Cause.** The task was only aborted, up to 200 ms later.

**Fix.** It [confirms its definition before each commit](recreated_sink_doubles_changes.md), and aborts its transaction when it ends. `DROP SINK` also fences it at the brokers.

**Cost.** `DROP SINK` waits up to 5 s for brokers that are away.

**Test.** `a_dropped_sink_sends_no_later_change_so_that_its_successor_repeats_none` (`tests/kafka/statements.rs`).
