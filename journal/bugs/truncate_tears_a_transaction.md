# A block of two TRUNCATEs took half of another's transaction

**Found by.** An independent test of the core under faults, run by a model.

**How it showed.** Writers saved an order in a keyed table and its line in a stream with a view. Beside them ran
`BEGIN; TRUNCATE orders; TRUNCATE lines; COMMIT`. Confirmed transactions kept their line and lost their order.

**Cause.** One commit had two cuts. The stream was cut where the refill of its views began, and the keyed table at
the commit, some epochs later. A table that the block dropped and created again went at the commit too.

**Fix.** A commit with more than one cut first locks the tables that are not cut by a fill (`connection/cutting.rs`). Their writers
wait for its outcome, as those of a table that loses its name already did. So each such write is before all cuts, or after them.

**Not taken.**

- Keeping the keyed rows that were written after the fill began. An `UPDATE` in between would bring an old row back.
- Failing the block with `40001` if a write came in between. Beside steady writers it would never commit.

**Cost.** Those writers wait for as long as the refill takes. The commit takes about two more epochs, and one entry in each
region. Such commits take turns with all blocks that truncate. If the node dies between the lock and the refill, writers wait about 30 s.

**Test.** `a_commit_that_empties_two_tables_leaves_each_write_in_both_or_neither` (crashes).
