# A restarted sink repeated lost epochs

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** Its node restarted during an unclean election. A consumer that had read the lost epoch got it again.

**Cause.** [Only a running writer](sink_leaves_gap_after_unclean_election.md) noticed a loss.

**Fix.** A new writer sends a reset if the partition has had an election since its last record, unless this node knows that it closed no later epoch.

**Other ways.** Saving each sent epoch in the cluster would cost a write before each commit.

**Cost.** A clean election or a restart of the broker also causes a reset, if the sink moves or was in the middle of a commit.

**Test.** `a_sink_that_was_away_during_an_unclean_election_sends_a_reset` (`tests/kafka/elections.rs`). It was seen to fail without the fix.
