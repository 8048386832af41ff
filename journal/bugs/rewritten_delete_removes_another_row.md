# A rewritten delete removed another row

**Found by** an independent test of the fixes to sources, run by a model.

**How it showed.** The table was keyed by a column that the origin does not log. A delete removed the row 0 and kept its own, with no reject, if no column took the record's key, or that was `Struct{id=2}`.

**Cause.** [The fix for rewritten deletes](flattened_rewritten_delete_leaves_a_zeroed_row.md) doubted a zero only if the record's key named some column. One that named none counted as naming all.

**Fix.** A zero or the like is doubted in every key column that the record's key does not name. So that the row 0 can still be deleted, the names in a key from `StringConverter` [are now read](flattened_key_change_with_a_string_key_keeps_the_placeholder.md).

**A gap.** Without an envelope, the schemas of Avro keys are not fetched for such a delete, so those name nothing either, and [a sound delete of the row 0 is rejected](rewritten_delete_of_channel_0_is_rejected.md). To fetch them for each record with `__deleted` [stopped sound sources](key_schema_that_may_not_be_read_stops_a_source.md), and was undone.

**Cost.** A sound delete of such a row is rejected if its record has no key, or a bare one that a second field equals, as `0` often is.

**Test.** `a_rewritten_delete_removes_no_other_row_whatever_its_key_looks_like` (`tests/kafka/events.rs`). It was seen to fail without the fix.
