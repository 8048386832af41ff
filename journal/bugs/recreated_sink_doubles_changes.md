# A sink that was created again doubled changes

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** In 24 of 918 tries, the dropped sink sent an epoch after its successor's reset.

**Cause.** It ran until its node next looked, and its successor has another transactional id.

**Fix.** A sink delivers its records, then confirms its definition with the meta group, and only then commits. A successor waits for any open transaction, so nothing comes after its reset.

**Other ways.** One transactional id for each topic would fence a predecessor, but not a sink of 0.3.0 during an upgrade. Not built.

**Cost.** One question to the meta group for each transaction.

**Test.** `a_dropped_sink_sends_no_later_change_so_that_its_successor_repeats_none` (`tests/kafka/statements.rs`).
