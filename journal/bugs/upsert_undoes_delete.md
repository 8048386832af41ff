# An upsert brought back a deleted row

**Found by.** Two independent tests, of clients' histories and of transactions, run by a model.

**How it showed.** One client read an account and wrote it back with an upsert. Another paid it out and deleted it in
between. Both committed, and the money existed twice.

**Cause.** A deleted key left no trace, so the epoch could not tell a key that was deleted since the read from one
that never existed.

**Fix.** Each partition keeps 65,536 *graves* for each keyed table (`dataflow/src/operators/table/graves.rs`). A grave has the
hash and epoch of the last key deleted there, and the latest epoch of all the others. A guarded upsert of an absent
key is rejected if its grave may have it from after the read. A role with only `INSERT` has read nothing, and is
exempt.

**Not taken.** One last deleting epoch for the whole table: in a table with steady deletes, no `REPEATABLE READ`
transaction could add a new key. A tombstone for each key is exact, but has no bound and needs sweeping.

**Cost.** Up to about 1.5 MB for each keyed table and partition, and one more lookup for guarded writes. A new key
gets a needless `40001` if two other keys of its grave were deleted since the read, which is likely only after a large
deletion.

**Test.** `guards.slt`, and `a_deletion_is_remembered_when_other_keys_share_its_grave`.
