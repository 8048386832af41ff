# A write that was rolled back took a Flight header's name with it

**Found by** an independent test of the clients, run by a model.

**How it showed.** A block had a savepoint from a call without a header. `INSERT; ROLLBACK TO a; INSERT; COMMIT` came with one, and was saved
without a name, so its retry doubled the row. Reading the code showed the same for `INSERT; ROLLBACK; INSERT`.

**Cause.** The call gave its name to its first write alone, and the savepoint's settings had none.

**Fix.** A rollback of unsaved writes under the header's name gives the name back to the call. A header may name a transaction whose writes have
all been undone.

**A bug of the first fix,** found by another independent test. A `COMMIT` used the header up even if all its writes had been undone, so the next `INSERT` had no name.
And after `ROLLBACK TO` in a failed block it saved an unnamed write without checking the header. Now a `COMMIT` checks the header first, and uses it up only if it has rows to save.

**Not chosen.** Keeping the name until a `COMMIT`. If anything else saved the write first, the name would drop the next one.

**Cost.** If definitions came before that savepoint, the second write gets `25001`.

**Test.** `a_header_outlasts_the_writes_that_are_rolled_back` (gateway).
