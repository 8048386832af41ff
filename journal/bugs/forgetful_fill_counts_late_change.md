# A fill with forget_expired counts a late change

**Found by.** It was suspected from reading, and shown by an independent test of views, run by a model.

**How it showed.** A reader of a view with a retention was replaced `WITH (forget_expired)`. During the fill a row of 1 kWh expired, and got a late reading of 100. The new reader had 101 and its sibling 1.
It was not listed as outdated. A new reader did the same.

**Cause.** A fill counted retention from its start, for new changes too. [Other fills are given up](fill_counts_late_change.md) if the served reader gets history meanwhile.
Most sources drop a late change themselves. They take it if they share their state with a view that keeps it, or while a reader has a backlog, as a slow fill does.

**First fix, since removed, once the source's rows are imported.** From then on all that the reader gets of that view are new changes. So its clock stands at the fill's start only while some partition still imports.
Then it runs, parks changes and stops for an error as a served reader's does. No stored type changed. A stopped clock's first time is `i64::MAX` while only the import holds it.

**What that left.** A late change counts if it comes while the source's rows are imported, and the source takes it. It also counts if the source is filled together with the reader, as when it is
itself replaced or its table truncated. There the change is added up with the fill's own rows.

**Designs not built.**

- Giving the fill up would [never end](first_retention_is_never_accepted.md) while rows go on expiring.
- Running the clock from the start would leave out rows that expire before the import reaches them.
- Dropping late changes within the import needs the earlier versions of the rows that it has yet to read, and so new stored state.
- If a fill's backlog stopped no source's clock, most sources would drop the change. But a bad row that expired in that backlog could then never be corrected, and a source with shared state would still pass the change on.

**Its cost.** One letter for each such reader and partition in each epoch of the import. If a join of the fill first pairs a bad row after that has expired, it can no longer be corrected in a source with shared state either,
[as in a served view](../../scripts/bugs/open/expired_row_in_join_fails_view.py).

**Fix.** [One clock for a view](../view-clock.md). It stands still during the fill, so the row does not expire: the view shows the change, and every reader counts it.

**Test.** `a_late_change_during_a_fill_reaches_the_view_and_all_its_readers` in `views`, and `it_stands_from_the_start_of_any_fill_until_an_epoch_has_served_that` in `meta`.
