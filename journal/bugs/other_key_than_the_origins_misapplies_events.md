# Events were misapplied if the table's key was not the origin's

**Found by** an independent test of sources, run by a model.

**How it showed.** With another unique column as the key, a delete's unlogged 0 removed another row, and an update left its old one. So it was with a wider key, if the record's had a router's field or was one value.

**Cause.** An event was doubted only if all its key's fields were part of the table's key.

**Fix.** [The search for kin](wider_key_keeps_a_deleted_row.md) goes by whichever of the row's fields the record's key has, by name or else by value. A delete must also find those values in its row.

**Failed attempt.** Updates were doubted too if the record's key was no part of the table's. That [stopped topics with a key of their own](sound_events_stop_a_source_after_the_search_for_kin.md), and was undone.

**What 0.4.0 left.** So an update that changes such a key still leaves its old row. The script shows that. With `meter` called `id`, and `id` called `tenant`, its events are those of the sound case `older` in `scripts/bugs/mended/topics_own_key_stops_a_source.py`, where both rows must stay. No schema says whether a record's key is unique at the origin, so any rule fails one of the two. [Nothing is doubted](delete_without_the_origins_key_removes_another_row.md) if a record's key is no column of the table, or is one value that several fields have.

**Test.** `a_table_with_any_key_equals_its_origin_or_its_source_stops` (`tests/kafka/events.rs`). It was seen to fail without the fix.

**Closed.** [A source now declares what its events are](../declared-events.md). An update or delete stops it unless the table's key is a part of the origin's, or whole rows are declared. The test is `an_event_that_may_not_tell_its_rows_key_stops_the_source` (`tests/kafka/declarations.rs`).
