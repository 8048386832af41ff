# A Flight reconnect deleted from a lasting table

**Found by.** An independent test of clients, run by a model.

**How it showed.** After a restart, ADBC's `DELETE` of its temporary table emptied the table which that had hidden.

**Cause.** A client with its login in a header got the token that shows a reconnect only for settings and transactions.

**Fix.** A temporary schema earns one too.

**Cost.** None.

**Test.** `a_setting_without_a_handshake_is_given_the_token_that_shows_a_reconnect`.
The script showed the bug on 0.3.0. The test was written with the fix, and was not run without it.
