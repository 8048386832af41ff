# A few endless scans kept every other scan waiting

**Found by.** An independent test of limits, run by a model.

**How it showed.** On two cores, eight sums over an endless series left a count of 300,000 rows queued for good.

**Cause.** A long scan makes way by taking a place in overtime. Those places are few, and endless scans never left them.

**Fix.** A turn that has waited 5 s for a place makes way without one (`query/src/turns.rs`).

**Not taken.** No limit on overtime at all: a hundred ordinary scans would then start within a minute and share the cores.

**Cost.** Under a long overload more scans run at once, so each takes longer. Scans that hold over a third of the memory for
queries still keep the others waiting, since to start them would fail them.

**Test.** `long_turns_make_way_while_there_is_memory`. It used to assert that nobody starts while overtime is full.
