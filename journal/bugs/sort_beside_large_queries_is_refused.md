# A sort beside large queries was refused

**Found by** the history check, run by a model on a busy machine, once on three nodes and once on five.

**How it showed.** Under a `--memory` of `1GiB`, one sort in each run got `53200`. It needed 2 MB more while other statements held the queries' memory. No answer was wrong.

**Cause.** A query that is crowded out is run again, unless it has sent rows. Each of the check's reads is a `UNION ALL` whose first branch gives the epoch.
That row was sent at once, before the last stage of the other branch had asked for the 2 MiB that every sort begins with. So the query never waited.
The runs' records were not kept. The cause was found in the statement's plan, and then gave the same refusal every time.

**Fix.** If the gateway's part of a plan has a union, its rows are held back until they end or take 64 KiB. A lack of memory or disk drops them, and the query is run again.
Any other error follows them, as before.

| other way | why not |
|---|---|
| Hold back every query's first rows | A cursor over a scan for rare rows would wait for the whole scan. |
| Send nothing until every branch has rows | A finished sort would keep its memory while the others run, and crowd them out. |
| Run it again, and skip the rows that were sent | A second run may give other rows, as with `LIMIT` or `random()`. |
| Run only the task again | The query keeps its memory meanwhile, so two can wait for each other. It does not help the gateway's operators. |

**Cost.** A cursor gets the few rows of a quick branch only when a slow one has ended or given more. A query that has sent rows [waits in another way](union_that_has_sent_rows_is_refused.md).

**Test.** `a_sort_waits_for_memory_though_another_branch_of_its_union_has_rows` (limits). Without the fix it failed three times of three. The lack of disk has no test.
Six clients that ran three of the check's large queries on three nodes for 100 s got no `53200`, with the fix or without it.
