# A whole payload became NULL

**Found by** an independent test of the fixes to sources, run by a model, before any release.

**How it showed.** A table kept whole payloads beside a `created_at`, which they had too.

**Cause.** [The new rule](column_named_payload_empties_the_others.md) unwrapped a payload with a field for any other column.

**Fix.** It must also have one for `payload` itself.

**Cost.** None that is known.

**Test.** `a_field_fills_the_closest_column_or_is_refused` (`ingest/src/records/tests/crossed.rs`). Only the finder's script was seen to fail without the fix.
