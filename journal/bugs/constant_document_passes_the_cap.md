# A document that a query gave to many rows passed the cap

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** A `jsonb` of 200 kB went to 50,000 rows, by a scalar subquery, by `first_value` or as an added column's default. A node of 1 GiB took 1.7 GiB or was killed.

**Cause.** Only texts were hidden from DataFusion, which repeats a constant without reserving, and only texts were tallied in windows.

**Fix.** Both go by [`can_be_long`](long_document_kills_nodes_for_good.md). `memory::repeated` reserves before it repeats a constant of any such type.

**Wrong turns.** Hiding the constant did nothing by itself: the hiding call has only constant arguments, and so gave a constant back.

**Cost.** Such a query gets `53200` where it may have got through before.

**Test.** `a_long_value_that_a_query_gives_to_many_rows_stays_within_the_cap`, which fails on 0.3.0.
