# A load went on across a TRUNCATE

**Found by.** An independent test of clients and files, run by a model.

**How it showed.** A table was truncated during a load, which ended with exit 0. Loading the file again doubled the rows
that were saved after the truncation. After `DROP` and `CREATE`, the load went on into the new table with columns
swapped.

**Cause.** The id under which a table's loads are recorded changes with a truncation, and the command read it only once.
Its `COPY` named no columns.

**Fix.** An epoch rejects a write that adds rows to a stream and counts them under an id that is outdated, or while the
stream is being truncated (`node/src/admission.rs`). The command names its columns, checks the id in each part, and
stops if it has changed. A `TRUNCATE` that runs as a `DELETE` misses what is saved after its read, so it also deletes
the stream's records and writes the ticket that a load takes to start. A load in between then makes it fail with `40001`
(`session/src/connection/loads.rs`). That cannot see a cluster's very first load, which creates the table of records.

**Wrong guesses.** The command's own check is not enough. A truncation chooses its rows when it starts, and the id
changes only when the views are filled. The guard that corrections have would have made loads wait for every view that
is being filled.

**Cost.** One query of the catalog for each part of 8 MiB. A `TRUNCATE` that runs as a `DELETE` will seldom succeed
while a load of its stream is running.

**Test.** `a_load_saves_nothing_into_a_table_that_was_emptied_meanwhile` and
`a_truncate_that_runs_as_a_delete_does_not_forget_rows_that_it_has_missed` in
`tidemark/tests/commands/files/overlaps.rs`.
