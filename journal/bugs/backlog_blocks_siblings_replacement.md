# One reader's backlog refuses the replacement of another (open)

**Found by** an independent test of [the fix of replacements under a backlog](replacement_loses_backlogs_expired_rows.md), run by a model.

**How it shows.** Two views of one cohort read a view with a retention. One is suspended, with a backlog. Replacing the other gets `55000`, though nothing has expired.

**Cause.** That fix takes a backlog for history, and history is noted for a cohort, not for a view.

**Not fixed.** Noting it for each view was not tried. The fix stays, since the older bug lost rows. [The script](../../scripts/bugs/open/backlog_blocks_siblings_replacement.py) is an expected failure.
