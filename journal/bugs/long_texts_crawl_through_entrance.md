# Long texts enter a reader's cohort at two rows a second (open)

**Found by** an independent test of the fixes for views, run by a model. The last release does not have the bug: it counted no copies, and [its nodes died of them](long_value_kills_nodes_for_good.md).

**How it shows.** 40 views keep the text of another view, and 200 rows of 100 kB arrive. After 30 s, 134 still wait. So do reads of every view in that cohort.

**Cause, from reading.** The entrance stops a whole slice whose copies do not fit. A slice of one row cannot be stopped and reports no load, so the next is 16 times as large, and is undone. One row passes in three epochs.

**Not tried.** The entrance should take as many rows as fit, as `hold_long` does for a stream.

**Test.** [The script](../../scripts/bugs/open/long_texts_crawl_through_entrance.py) is an expected failure.
