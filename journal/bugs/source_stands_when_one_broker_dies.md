# A source stood for five minutes when its partition's leader died

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** With one of three brokers killed, it was `running` and saved nothing.

**Cause.** After a failed fetch the client library only backs off, and keeps its metadata for 300 s. All tests had one broker.

**Fix.** A fetch that the library counts as failed ends the reader, whose new client finds the leader. `scripts/with-kafka` now has three brokers.

**Other ways.** A short age for metadata would leave the library's back-off of up to 30 s. Not tried.

**Cost.** A reader checks its place again after each such failure.

**Test.** `each_record_passes_once_though_two_leaders_die_for_good` (`tests/kafka/elections.rs`).
