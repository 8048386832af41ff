# A window over a large, changing partition stays behind (open under a retention)

**Found by.** A reading of the docs' known limits, and then an independent test, both by a model.

**How it shows.** A view gives each of 400,000 readings the total of all, and a reading arrives every 50 ms. The view is never readable.

**Cause.** Each reading changes every row, which takes many epochs, and a view is read only in an epoch that it has wholly taken in.

**Failed attempt.** A window that had been behind for 5 s took its next pass in one epoch. It could make two thirds of what the node's memory for views' changes holds, for up to 3 s.
A waiting read would then find an epoch in which the view is whole. The script's load ran on three nodes of a debug build, on a busy machine, once each, beside a client that wrote and read another view:

| build | `--memory` | the read | the other view's slowest write and read |
|---|---|---|---|
| Without it | 8 GiB | `40001` after 60 s | 1.1 s |
| With it | 8 GiB | Answered after 5.4 s | 3.0 s |
| With it | 1 GiB, as in the script | `40001` after 60 s | 1.6 s |

It was taken out again. An epoch holds all its changes in memory, so it only moves the size at which the view stays behind. And it delays every other view, also where it gains nothing.
No limit on one epoch can mend this: a partition may be of any size, and each epoch's row changes all of it.

**Designs not built.** Holding writes back until the view has caught up would stall all other views. Serving the last epoch that it finished would give old rows.
Storing the rows and their total apart, and joining them in the read, would mend this shape. The planner does that only for shares of a period, whose rows
are in one partition. It would not mend a running sum whose first rows keep changing.

A second reading found that join not to be enough. The epoch still makes all its pairs, for their errors and their count. It could skip them only where no view reads
this one and no last expression can fail, which rules out `kw / sum(kw) OVER ()`, the usual reason for such a window.

What would mend every shape is to let the view's time stand still, as under a retention, so that it passes through whole states. A read would wait for
one whose time is after the read began, and read all else at that earlier epoch. That takes a read at two epochs, in queries, transactions and backups. It was not built either.

**Mended for totals of all rows.** A `count`, `sum` or `avg` `OVER ()` is now a join of the rows with an aggregate, and the view is read from that join. The first script,
of `sum(kw) OVER ()`, holds. Where the pairs must still be made, all partitions share them, and none is stored. The same with `rank()` stayed behind.
`a_row_changes_every_share_of_a_grand_total_with_a_few_entries` tests it.

**Mended for reads of views that can have no history.** A view equals its query at each epoch, and a transaction already reads its new views that way. So once such a view
has been behind for 30 s, a read is bound again with the view written out. With 400,000 ranks on a debug build at a load of 60, the first read waited 28 s, and later ones took 0.3 to 0.7 s.
The limit of 16 GiB would have suspended the view after some hundred passes, so for these windows it counts each pass alone.
`a_rank_that_every_new_row_changes_is_read_while_rows_keep_coming` tests it.

- Only windows do this. A join that explodes would explode in the query too.
- The reader must be allowed to read the sources. Its conditions are pushed into the query, where an error could quote a row that the view leaves out.
- The view itself is still behind, and goes on making passes. Ranking in the read, from the window's stored input, would end that and serve views with history too.
  But imports, subscriptions and skip scans all take a view's entries one at a time. It was not built.

**Open.** [A script](../../scripts/bugs/open/window_view_under_a_retention_stays_behind.py) shows it for a stream with a retention.
