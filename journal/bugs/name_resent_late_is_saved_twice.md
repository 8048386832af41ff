# A name that was resent late was saved twice

**Found by.** An independent test of suspected faults, run by a model.

**How it showed.** A producer sent `meter-7:1` again after `write_id_retention`, and got two rows.

**Cause.** Nothing outlasted a name.

**Fix.** From format 5, a region keeps each producer's latest run of consecutive numbers, with its tables. Such a name gets `55000` after it has expired. Calling it a repeat would silently drop the rows of a job that uses its names again each day.

A split hands the runs down to the new region. A restore makes runs of the names that its backup has.

**What is left.** This forgets names without a number or a table, earlier runs, and all but a region's latest 1,024 producers. It also forgets those that had expired before a backup that is restored, and a new region's own after `recover`.

**No server can keep them all.** With room for *b* bits, two of the 2^(*b*+1) sets that can be made of *b*+1 names leave the same state. Some name is in one and not in the other, and gets the same answer after both. So a server either saves a late repeat, or refuses or drops a new write.
A highest number for each producer is no way out: producers are as many as names, and may send their numbers in any order. So the interface bounds names by `write_id_retention`, which an operator can raise.

**Cost.** Up to about 200 kB for each region, and one more update of a map for each numbered name. Such a job must use new names.

**Test.** `a_producers_latest_names_are_refused_once_they_have_expired` and `expired_names_are_refused_after_a_split_or_a_restore`.
The script showed the bug on 0.3.0. The tests were written with the fixes, and were not run without it.

**Open.** It has no script, as that takes four minutes: a name outlasts its retention by three, on the cluster's own clock. Putting the node's time of day forward did not shorten that.
One such run, with a name that has no number, gave two rows.
