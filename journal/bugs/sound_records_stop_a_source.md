# Sound records stopped a source

**Found by** an independent test of the fixes to sources, run by a model, before any release.

**How it showed.** Four kinds did: a time in 1969, a topic keyed by another column, a rare kind of record, and a repeated delete whose key has a zero.

**Cause.** Each looked like what a new check is for.

**Fix.** Milliseconds are not doubted, nor a key that is no part of the table's. A source of format 4 doubts no time or field.

**Other ways.** **The last two stay.** They have the bytes of a [renamed field](renamed_field_is_dropped_in_silence.md) and of a [delete without its key](wider_key_keeps_a_deleted_row.md). Undoing the checks would lose values in silence, which is worse than an `ACCEPT`.

**Test.** `a_key_that_was_chosen_for_the_topic_puts_no_update_in_doubt` (`ingest/src/records/tests/crossed.rs`). Only the finder's script was seen to fail without the fix. The script stays, for the rest.
