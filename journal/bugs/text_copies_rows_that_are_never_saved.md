# A text copied rows that were never saved

**Found by** an independent test before the release, run by a model.

**How it showed.** `CREATE TABLE IF NOT EXISTS a AS SELECT 1; INSERT INTO b SELECT * FROM a` succeeded while another connection created `a` with a 2.
Then `a` had the 2, and `b` the 1. A text that went on to drop its staging table dropped the other connection's.

**Cause.** The commit drafted the definitions again, and skipped the `CREATE` with its rows. But later statements had read those rows.

**Fix.** A transaction remembers the new streams whose rows it has read, and gets `40001` if another connection's table would take the place of one.

**Test.** `a_text_that_has_read_its_new_stream_does_not_commit_with_anothers`.
