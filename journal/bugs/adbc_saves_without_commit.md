# ADBC saved statements without a commit

**Found by.** An independent test of clients and files, run by a model.

**How it showed.** With autocommit off, one commit got `40001` and the program tried again. No commit ever succeeded,
yet each later try was saved.

**Cause.** The server forgot the transaction whatever became of its commit, and so went back to a transaction for each
call. The driver begins the next transaction only after a commit that succeeds, and its ingests and prepared statements
name none.

**Fix.** A commit that fails or is dropped leaves the connection in a third state, in which writes and definitions get
`25P02`. Beginning a transaction ends that, and so does a rollback.

**Wrong guesses.** Checking transaction ids cannot work, as ingests carry none. Keeping the transaction open does not
help either: the driver's source shows that it discards the id once it has sent the commit, and then fails `commit()`
and `rollback()` without asking the server.

**Cost.** An ADBC program must connect again after a failed commit. No server can spare it that.

**Test.** `after_a_failed_commit_nothing_is_saved_outside_a_transaction` in `gateway/tests/clients/flight.rs`, and
`test_a_failed_commit_leaves_no_write_outside_a_transaction` with the real driver.
