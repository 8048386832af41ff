# An upgrade resumed a view that was suspended during its renewal

**Found by** an independent test of upgrades, run by a model.

**How it showed.** `ALTER MATERIALIZED VIEW v SUSPEND` succeeded while `v` was `replacing` after an upgrade. When the fill ended, `v` ran again. Its values were right.

**Cause.** `finish_fill` resumes a statement's first view, which is the one that a `CREATE OR REPLACE` names. A renewal names none, but was treated alike.

**Fix.** All views of a renewal stay suspended. Only entries of format 3 note a renewal, so older ones replay as they did.

**Cost.** None.

**Test.** `a_view_that_is_suspended_during_its_renewal_stays_so_until_it_is_resumed` (catalog).
