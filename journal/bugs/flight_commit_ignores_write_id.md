# A Flight commit's write_id was ignored

**Found by.** An independent test of clients, run by a model.

**How it showed.** An ADBC program kept one cursor, and named each transaction by a header on its connection. A batch that was sent
twice was saved twice. If the cursor had been made under the first name, the later batches were dropped as repeats.

**Cause.** A cursor keeps the headers that it was made with, so the new name came only with `EndTransaction`, which did not read it.

**Fix.** A commit reads the header as any call that runs statements does. If the transaction has written under another name, or none,
it gets `25001` as a late `SET write_id` does, and is rolled back.

**Not chosen.** Naming the transaction at its commit: its statements may already have been passed as repeats of the old name.
`BeginTransaction` still ignores the header, since ADBC sends it as part of `commit()`, with the last transaction's name.

**Cost.** Such a program must make a cursor after it sets the header, or use `SET write_id`.

**Test.** `a_commit_under_another_name_than_its_writes_saves_nothing` in `gateway/tests/clients/flight.rs`.
