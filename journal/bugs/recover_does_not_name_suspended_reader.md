# `recover` does not name a suspended reader that loses its backlog

**Found by** an independent test of [a view's clock](../view-clock.md), run by a model.

**How it shows.** A suspended reader has 1,000 rows waiting, which its source keeps past their retention. `recover` rebuilds the views, and names none
as losing history. After `RESUME` the reader has no row, and its sibling has 1,000.

**Cause.** By the stopped clock nothing had expired. But the rebuild leaves a suspended view without state, and such a view stops no clock.

**Fix.** The command names every suspended view over a source with a retention. Keeping the rows for it was not tried: a fill goes without
a stream's hidden rows, so that would mend only the readers of views.

**Test.** `a_rebuild_costs_a_suspended_reader_the_rows_that_the_clock_has_kept_for_it` in `meta` has the rule. The command's report has none.
