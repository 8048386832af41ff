# A block that alters a stream and corrects it got 40001 on every try

**Seen.** `BEGIN; ALTER TABLE t ADD c int DEFAULT 5; UPDATE t SET c = 6; COMMIT` on a stream gave `40001`, with no other client. So did a rename, a new type, a check and an option.
Nothing was lost, but a program that repeats a `40001` would never end.

**Cause.** A correction carries a hash of the stream's definition as it was read, and its epoch rejects it if the stream has another by then. The block's own change takes effect in that same epoch.
Only a plain new column is allowed for.

**Fix.** The commit is refused with `0A000`, and says to commit the `ALTER TABLE` first. To take it, the note would need the hash of the definition as the block leaves it. That was not built.

**Test.** `a_block_that_alters_and_corrects_a_stream_is_not_told_to_try_again`.
