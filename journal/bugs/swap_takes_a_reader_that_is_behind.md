# A swap of views could take the first history of a reader that was behind

**Found by** a review of [the check of swaps](swap_misses_a_row_that_expires.md), run by a model.

**How it showed.** From reading, and then in a test of the meta group: the check let `DROP ... CASCADE` and `CREATE` take a reader whose rows waited in its backlog. It was not shown on a running cluster.

**Cause.** A row's time is noted only when the reader takes it. The check allowed for that in a suspended reader, and not in one that was behind.

**Fix.** Both count as having history from each source that has a clock (`meta/src/expiring.rs`).

**Cost.** Such a swap gets `55000` while the reader is behind, even if none of its rows is old. Nothing tells the times in a backlog.

**Test.** `no_swap_takes_a_reader_whose_first_history_may_be_in_its_backlog` (`meta/src/tests/history.rs`), which fails without the fix.
