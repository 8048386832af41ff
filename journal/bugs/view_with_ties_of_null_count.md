# A view with a NULL count `WITH TIES` was empty

**Found by.** An independent test of upgrades and `recover`, run by a model.

**Cause.** The count is compared with each row's rank. A query first turns NULL into all rows and fails on a negative count, and a view skipped that.

**Fix.** A view does the same. An upgrade finds a stored one changed.

**Cost.** Every older view whose count is no constant counts as changed, though most are right.

**Tests.** The end of `query_selects.slt`, and `a_view_that_ignored_a_null_count_or_an_unused_windows_aggregate_is_changed` (views).
