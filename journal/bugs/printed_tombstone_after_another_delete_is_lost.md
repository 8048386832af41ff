# A printed tombstone after another row's delete was lost

**Found by** an independent test of the fixes to sources, run by a model.

**How it showed.** After one row's delete, the tombstones of other rows with keys like `Struct{id=b}` did nothing, and were no rejects. Compaction leaves such lone tombstones.

**Cause.** [An attempt to spare needless rejects](sound_deletes_with_string_keys_fill_the_rejects.md) let a delete clear what the partition knew of its keys, until the next insert.

**Fix.** That attempt is undone. Its test, which demanded no reject for a delete's own tombstone, is replaced by the one below and by that bug's script.

**Cost.** The tombstone after a sound delete is a needless reject again.

**Test.** `a_tombstone_with_a_printed_key_is_rejected_after_another_rows_delete` (`tests/kafka/events.rs`). It was seen to fail without the fix.
