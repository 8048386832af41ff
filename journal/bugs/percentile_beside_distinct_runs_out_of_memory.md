# A percentile beside a distinct count ran out of memory

**Found by.** A model that tried the product as a new user.

**How it showed.** Over six million rows each call alone took about a second. Together they got `53200` after two minutes, at `--memory 1GiB`.

**Cause.** The first phase groups by the values of both kinds of call, so it made a group for each combination: nearly one a row. A percentile's second phase runs in one place.

**Fix.** Such percentiles get an aggregate of their own, which is joined to the others. The input is read once more for each. The same query now takes 0.14 s on one node.

**Test.** `no_table_passes_through_the_gateway`.
