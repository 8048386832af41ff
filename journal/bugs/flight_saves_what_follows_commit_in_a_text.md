# What followed COMMIT or ROLLBACK in one text was saved without commit()

**Found by.** An independent test of clients, run by a model.

**How it showed.** With ADBC's autocommit off, `ROLLBACK; DELETE FROM sites` and then `rollback()` left no rows.

**Cause.** Flight's transaction opened a block only when a call began. The rest of the text was an implicit transaction, which the call's end committed.

**Fix.** It opens one before each statement of a text too.

**Cost.** None.

**Test.** `what_follows_the_end_of_a_block_in_one_text_waits_for_the_commit`.
