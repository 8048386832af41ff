# Sound records stopped a source

**Found by** an independent test of the fixes to sources, run by a model, before any release.

**How it showed.** Four kinds did: a time in 1969, a topic keyed by another column, a rare kind of record, and a repeated delete whose key has a zero.

**Cause.** Each looked like what a new check is for.

**Fix.** Milliseconds are not doubted, nor a key that is no part of the table's. A source of format 4 doubts no time. The other two guesses are gone: only change events are checked for [a renamed field](renamed_field_is_dropped_in_silence.md), and a delete without a row is judged by [what the table has](wider_key_keeps_a_deleted_row.md), not by its zeros.

**Failed attempt.** Those two guesses were first kept, since a stop seemed better than a silent loss. But they stopped sources on records that the manual allows.

**Cost.** A plain JSON record's renamed field is taken for an optional one, as in 0.3.0.

**Test.** `optional_and_unneeded_fields_are_taken_however_rare` (`tests/kafka/fields.rs`) and `an_event_for_a_wider_key_passes_unless_another_row_has_the_origins_key` (`events.rs`), which were seen to fail without the fix, and `a_key_that_was_chosen_for_the_topic_puts_no_update_in_doubt` (`ingest/src/records/tests/crossed.rs`).
