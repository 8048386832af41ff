# Tombstones missed their rows

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** The key `"north"`, with its quotes, deleted `north`. A GUID in braces, the empty text and any key of fields in a CSV source were rejected.

**Cause.** Keys were always unquoted, any `{` began an object, and CSV had no tombstones.

**Fix.** An object begins with `{"`, in CSV too. A key in quotes means the row with the quotes, if there is one.

**Other ways.** Never unquoting would silently stop the deletes of producers that write keys as JSON.

**Cost.** Such a tombstone has its row read back. If a table has both spellings, a second tombstone for the quoted one still deletes the other.

**Test.** `a_tombstone_removes_just_its_own_row` (`tests/kafka/formats.rs`).
