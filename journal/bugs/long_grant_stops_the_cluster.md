# One GRANT stopped the whole cluster, again after a restart

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** A `GRANT` listed one table and one role 30,000 times each. No leader of the meta group was elected
again.

**Cause.** The meta group looked every table up for every role while it applied the entry.

**Fix.** It takes each name once and looks it up once, with the same outcome, so an entry that is already logged is
quick too. A `GRANT` of over 100,000 distinct pairs is refused before it is logged.

**Cost.** That limit, with `54000`.

**Test.** `a_grant_counts_each_name_once_and_has_a_limit`.
