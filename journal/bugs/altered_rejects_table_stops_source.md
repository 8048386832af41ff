# Altered rejects table stops source

**Found by.** An independent test of Kafka, run by a model.

**How it showed.** After a column of the rejects was renamed or dropped, the next bad record stopped the source.

**Cause.** Only `CREATE SOURCE` checked that table.

**Fix.** `ALTER TABLE` makes the same check, which now also refuses a `CHECK`, and a `NOT NULL` that a reject may fail.

**Cost.** Those changes get `2BP01` while the source exists.

**Test.** `rejects_are_found_by_the_path_and_stay_fit_and_private` in `tidemark/tests/kafka/names.rs`. It was written with the fix, so only the script was seen to fail.
