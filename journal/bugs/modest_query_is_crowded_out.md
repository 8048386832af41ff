# A modest query fails because others hold the memory

**Found by.** The history check, once, on 24 nodes.

**How it shows.** A join that needs a small part of a node's memory for queries gets `53200` beside large ones.

**Cause.** It was tried again only within 0.3 s, while the others still ran. Nothing told it from a query that can never fit.

**Fix.** Each node counts what a query's operators hold. A refusal says if that is under a quarter of the share, and the gateway then runs the query again for up to 10 s, with growing pauses.

| other way | why not |
|---|---|
| Wait inside the operator | DataFusion's reservations cannot wait, and two queries that each hold a part would wait for each other. |
| Try every `53200` again | A query that can never fit would take all the memory again and again, and fail the others. |
| A new SQLSTATE between nodes | An older gateway would show it to its client. |

**Test.** `a_modest_query_waits_for_the_memory_that_others_hold` (limits). The check's own case was not reproduced.

**Withdrawn.** The change that moved spills and waited for memory (`8ff30c65`) was taken back with its tests, after the last check: in one CI run of four, the moved window got `53200`. Both are back with their tests, since [the cause was found](spill_fails_on_one_full_disk.md).

**The test failed once in CI, and was wrong.** It took a cursor that had waited for memory to leave no room for another. Such a cursor keeps 8 MB for its join, and 8 MB of an earlier stage's rows,
which go to disk while others hold memory. If the room came during its attempt it kept less, and a second fitted rightly within the 21.5 MB. In 40 tries it kept from 8 to 16 MB, and a cursor on an idle node always 16.
Now both the refusal and the wait are beside that one, and the test also demands that the query does not end before the room comes.
