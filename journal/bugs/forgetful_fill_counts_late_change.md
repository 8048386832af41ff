# A fill with forget_expired counts a late change (partly open)

**Found by.** It was suspected from reading, and shown by an independent test of views, run by a model.

**How it showed.** A reader of a view with a retention was replaced `WITH (forget_expired)`. During the fill a row of 1 kWh expired, and got a late reading of 100. The new reader had 101 and its sibling 1.
It was not listed as outdated. A new reader did the same.

**Cause.** A fill counted retention from its start, for new changes too. [Other fills are given up](fill_counts_late_change.md) if the served reader gets history meanwhile.
Most sources drop a late change themselves. They take it if they share their state with a view that keeps it, or while a reader has a backlog, as a slow fill does.

**Fix, once the source's rows are imported.** From then on all that the reader gets of that view are new changes. So its clock stands at the fill's start only while some partition still imports.
Then it runs, parks changes and stops for an error as a served reader's does (`dataflow/src/backlog/clocks.rs`). No stored type changed. A stopped clock's first time is `i64::MAX` while only the import holds it.

**Still open.** A late change counts if it comes while the source's rows are imported, and the source takes it. It also counts if the source is filled together with the reader, as when it is
itself replaced or its table truncated. There the change is added up with the fill's own rows. [The script](../../scripts/bugs/open/forgetful_fill_counts_late_change.py) shows that, as an expected failure.

**Designs not built.**

- Giving the fill up would [never end](first_retention_is_never_accepted.md) while rows go on expiring.
- Running the clock from the start would leave out rows that expire before the import reaches them.
- Dropping late changes within the import needs the earlier versions of the rows that it has yet to read, and so new stored state.
- If a fill's backlog stopped no source's clock, most sources would drop the change. But a bad row that expired in that backlog could then never be corrected, and a source with shared state would still pass the change on.

**Cost.** One letter for each such reader and partition in each epoch of the import. If a join of the fill first pairs a bad row after that has expired, it can no longer be corrected in a source with shared state either,
[as in a served view](../../scripts/bugs/open/expired_row_in_join_fails_view.py).

**Tests.** `late_fills.rs` in `views`. Three of its tests were seen to fail, one of which compares nine shapes with a reader that was served all along. The other guards against a clock that goes back as the fill takes over.
