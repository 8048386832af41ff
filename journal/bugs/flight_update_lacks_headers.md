# A Flight update did not say that it was a repeat

**Found by.** A lead from an independent test of clients and files, run by a model.

**How it showed.** The reply to an update of one statement had neither `last_write` nor `repeat`.

**Cause.** The headers were set only if the call's end still had rows to save. A statement that is its whole transaction saves them itself.

**Fix.** A call has them if its connection's last write has changed during it. So a commit has them too.

**Cost.** None.

**Test.** `an_update_of_one_statement_says_where_it_stands_and_whether_it_is_a_repeat` in `gateway/tests/clients/flight.rs`.
