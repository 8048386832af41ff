# One text of 2 MB suspended every view of its stream

**Found by.** An independent test of [an earlier fix](long_value_kills_nodes_for_good.md), run by a model. That fix caused it.

**How it showed.** Twelve views kept the minimum and maximum of a text. One row of 2 MB suspended them and a bare `count(*)`, and could not be deleted.

**Cause.** Its 48 MB of copies were charged eight times over, as narrow rows are, against the epoch's 256 MiB. The slice that held the row had
reserved up to half of that already, so a somewhat smaller row would have waited for ever.

**Fix.** The copies of one row are charged three times over, and may draw on the half of `--memory` that corrections have. On the last release,
48 MB and 120 MB of copies raised a node's peak by 90 and 234 MiB (one run each). The limit at `--memory 1GiB` rose from about 24 MB of copies to 128 MiB.

**Design not built.** Giving the row to a few aggregates at a time would lift the limit. But the next small row of those groups rewrites all the copies at once.

**Still so.** Past the limit, all the cohort's views of that source are suspended. An otherwise idle node of the last release took about three times as much.

**Test.** `one_rows_copies_of_a_long_value_are_charged_what_they_take_and_may_use_spare_memory`. The test of the limit has a text of 300 kB in place of 200 kB.
