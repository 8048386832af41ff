# Many queries of pg_catalog passed the cap

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** 40 clients that asked for one of 3,000 tables took a node of 512 MiB to 1 GiB.

**Cause.** The catalog is written out as SQL, but memory was reserved by the client's text alone.

**Fix.** What a statement writes out is drawn from a budget before it is parsed. A statement that is refused gives up what it has, waits for more and begins again. The budget is not that of queries, or a long join would keep drivers from connecting. The catalog counts for three quarters of it at most, so that the largest is still read, by one client at a time.

**Cost.** Such clients take turns, and get `53200` if their queue stands still for 10 s.

**Test.** `clients_that_read_a_large_catalog_take_turns`. Without the fix its node of 256 MiB took 586.
