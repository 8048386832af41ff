# A rewritten delete with a boolean left its row

**Found by** an independent test of the fixes to sources, run by a model.

**How it showed.** A record with `"__deleted": true`, as a `Cast` transform makes it, overwrote its row with zeros.

**Cause.** [The fix for rewritten deletes](flattened_rewritten_delete_leaves_a_zeroed_row.md) knew only the string.

**Fix.** The boolean counts too, in JSON and Avro.

**Test.** `a_rewritten_delete_may_have_a_boolean_and_a_printed_key_with_commas` (`tests/kafka/events.rs`). It was seen to fail without the fix.
