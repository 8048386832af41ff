# A kept value undid confirmed updates

**Found by** an independent test of the fixes to sources, run by a model, before any release.

**How it showed.** Beside events with a placeholder, 17 of 97 updates of that column were left.

**Cause.** [The value](debeziums_placeholder_is_saved.md) was written back unguarded. We had wrongly thought that harmless, since a source replaces whole rows anyway.

**Fix.** Such a write carries the epoch that it has read, and is made again if a row has changed since.

**Cost.** A client that changes the same row without pause can delay the source.

**Test.** `a_kept_value_undoes_no_clients_update` (`tests/kafka/events.rs`). Only the finder's script was seen to fail without the fix.
