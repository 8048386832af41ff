# A sink left a gap after an unclean election

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** The topic had the rows 1 and 3, and no reset.

**Cause.** The place was read once. A broker tells a producer nothing of lost transactions.

**Fix.** Each record's offset must be above all earlier ones. Otherwise the sink aborts, and sends a reset.

**Other ways.** Sending the lost epochs again would double them for consumers that had read them.

**Cost.** A quiet sink notices only when it next closes an epoch, within 30 s. Another writer to its topic can hide the sign.

**Test.** `an_unclean_election_stops_a_source_and_resets_a_sink` (`tests/kafka/elections.rs`).
