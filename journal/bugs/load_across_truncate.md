# A load went on across a TRUNCATE

**Found by.** An independent test of clients and files, run by a model.

**How it showed.** A table was truncated during a load, which ended with exit 0. Loading the file again doubled the rows
that were saved after the truncation. After `DROP` and `CREATE`, the load went on into the new table with columns
swapped.

**Cause.** The id under which a table's loads are recorded changes with a truncation, and the command read it only once.
Its `COPY` named no columns.

**Fix.** An epoch rejects a write that adds rows to a stream and counts them under an id that is outdated, or while the
stream is being truncated (`node/src/admission.rs`). The command names its columns, checks the id in each part, and
stops if it has changed. One case is left. Where `TRUNCATE` runs as a `DELETE`, to keep a view's history, a part that
commits between its read and its commit outlives it. The load then stops at its next part, but a new load repeats that
part.

**Wrong guesses.** The command's own check is not enough. A truncation chooses its rows when it starts, and the id
changes only when the views are filled. The guard that corrections have would have made loads wait for every view that
is being filled.

**Cost.** One query of the catalog for each part of 8 MiB.

**Test.** `a_load_saves_nothing_into_a_table_that_was_emptied_meanwhile` in `tidemark/tests/commands/files/overlaps.rs`.
