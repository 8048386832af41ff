# Readers of a view with a retention copy a long text past the memory cap (open)

**Found by** an independent test of the fixes for views, run by a model. The last release has the bug too.

**How it shows.** 100 views keep the text of a view with a retention, and one row of 1 MB arrives. A node with `--memory 256MiB` peaks at 818 MiB. Without the retention the views are suspended, and it peaks at 154 MiB.
A join of two streams before the views has the same effect.

**Cause, from reading.** `Copiers::of` counts the copies where a row enters a cohort, and follows it through no operator. The end of a retention is one, and so is a join.

**Not tried.** Following the row through the end of a retention is a small change. But the row would then wait before that operator, and could expire there.
From reading, [a merge or another table's `TRUNCATE` loses such rows](fill_loses_backlogs_expired_rows.md), so that must be mended first.

**Test.** [The script](../../scripts/bugs/open/long_text_behind_retention_passes_the_cap.py) is an expected failure.
