# A reader counted a late reading that was added up before its join

**Found by.** The model that mended [late changes at other gates](known_kw1_backlog_counts_late_change.md), as a case that it left.

**How it showed.** A rollup with a retention was behind after a changed tariff. A late reading for an expired row arrived. Its reader ended with 101, where an unbroken one has 1.

**Cause.** A rollup's facts had no gate, since other views share them. So they were joined at once, at the rollup's older time.

**Fix.** The stored facts still go on. For each group whose change may be late, the rollup keeps the version that it has met, and logs the later ones by arrival.
Changed tariffs and rescans meet the kept version. When the rollup's time reaches a logged one, it removes the old version and adds the new.

**Not taken.** Dropping late facts: a changed tariff would retract what was never added, and a sibling with a longer retention would miss them.
Keeping differences: extremes do not subtract. Planning no rollups under a retention: every such view would count as changed.

**Cost.** Each scan of facts also scans the kept groups, of which there are usually none. While such a view is behind, each late group is read twice and written twice more.
If its time is no bucket of the stream's in UTC, that holds for every group. None of it was measured.

**Tests.** `readers_count_what_they_would_have_without_the_backlog` now gives its rollups late rows.
Also `rollups_of_the_same_facts_each_drop_what_is_late_for_them_and_delay_no_other_view` and `corrections_reach_facts_that_wait_for_a_rollup`.
