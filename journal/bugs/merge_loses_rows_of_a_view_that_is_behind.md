# A merge lost the rows of a view that was merely behind

**Found by** an independent test of the core, run by a model.

**How it showed.** Changed tariffs put a view with a retention behind, and a reading expired in its backlog. Five seconds after the last definition a merge began, and the reader lacked that reading for good.
Nothing was suspended.

**Cause and fix.** They are those of [the same loss under a suspension](fill_loses_backlogs_expired_rows.md). The finder's script holds since that fix.

**Test.** `a_merge_waits_until_a_readers_source_has_caught_up` in `meta`.
