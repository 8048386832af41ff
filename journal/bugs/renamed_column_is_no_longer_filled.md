# A renamed column was no longer filled

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** Records with both `_id` and `id` were rejected once either column had been renamed.

**Cause.** A lookalike of a present name came before an exact former one.

**Fix.** [Present and former names are ranked together](source_misplaces_fields_after_alter_table.md).

**Cost.** None that is known.

**Test.** `no_alter_that_is_allowed_takes_a_field_from_its_column` (`ingest/src/records/tests/crossed.rs`). Only the finder's script was seen to fail without the fix.
