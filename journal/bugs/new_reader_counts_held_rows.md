# A new view started with held rows

**Found by** an independent test of the fix that hid held rows, run by a model.

**How it showed.** A view was created while its source, a view or keyed table, held expired rows. It counted 1 where its query counted 0.

**Cause.** Queries hid those rows, but a backfill took its source by the stopped clock.

**Fix.** As a backfill begins, each new view notes the least time that it takes of each held source (`Relation::takes_from`), and its graph filters by that for good. So does a replacement `WITH (forget_expired)`. One that keeps history takes what the old view took, as do merges, truncations and restores.

**Other ways and wrong guesses.** We had held that all readers of a view must agree on its rows, or a merge would change them. That is so only if the bound belongs to the cohort. Counting held rows as history for every backfill would have refused the replacement of a failing view, and lost rows in `recover`.

**Left by that.** After an outage a view hides rows by `now()`, and [a new reader takes them](../hidden-rows.md#readers-that-now-could-reach) by the trusted time. Going by `now()` would make it drop all changes for as long as wrong clocks had been ahead.
An exact fix needs an operator that keeps the hidden rows aside, and passes them on if the clocks return. It was not built. [Believing the outage](../hidden-rows.md#why-an-outage-that-is-proved-is-still-a-leap) loses late rows.
Two ways without a new stored form were weighed, and not built. Refusing the new view would last for up to a day after every true outage. Going by `now()`, and filling the view again if the clocks return, would lose the history that it has gained by then.

**The rule.** The new view is now refused with `55000`, which names `ACCEPT CLOCK`: one statement costs less than a wrong count for good. `a_view_that_hides_rows_gets_no_new_reader_until_an_outage_is_accepted` tests it.

**Cost.** Such a view shares no work on that source with older ones. It takes effect when the upgrade finishes.

**Test.** `a_view_that_begins_during_a_hold_never_gets_the_held_rows_and_no_older_one_loses_them` (`tidemark/tests/keeping/expiry.rs`), which fails on the earlier build. The audit of random lives demanded the held rows. It now demands one start for each view and source, between its statement and its first epoch.
