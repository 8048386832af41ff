# One reader's backlog refused the replacement of another

**Found by** an independent test of [the fix of replacements under a backlog](replacement_loses_backlogs_expired_rows.md), run by a model.

**How it showed.** Two views of one cohort read a view with a retention. One was suspended, with a backlog. Replacing the other got `55000`, though nothing had expired.

**Cause.** That fix took any reader's backlog for history, and history is noted for a cohort, not for a view.

**Fix.** A row's time is noted as it enters the cohort, before any reader's own queue. So a reader without a backlog shows that the cohort's history is known.
A backlog now counts only if the source has one, or all its readers in the cohort.

**Cost.** None.

**Test.** `a_reader_is_replaced_though_another_in_its_cohort_has_a_backlog` in `meta`.
