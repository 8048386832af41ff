# A name covers only the first part of a JDBC batch

**Found by** an independent test of the clients, run by a model.

**How it shows.** With autocommit on, a program sets `write_id`, runs a batch of 1,000 `INSERT`s, and sends both again. The table then has about 1,750 rows.

**Cause.** The driver sends a Sync after about every 255 statements, which ends an implicit transaction. The first part uses the name up, and the others have none.

**Wrong guess.** That no server can help, as the later parts look like unnamed batches. They do, but the first part can be known before it commits.

**Fix.** [A named batch of that driver](../one-commit.md#jdbcs-batches) is refused at its 251st statement, unless it is in a block. Nothing of it is saved.

**Test.** `test_jdbc_saves_a_named_batch_whole_or_not_at_all` in the client tests.
