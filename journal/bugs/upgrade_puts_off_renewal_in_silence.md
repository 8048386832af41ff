# An upgrade put off the renewal of a wrong view

**Found by** an independent test of upgrades, run by a model.

**How it showed.** A view that the last release had left wrong was still wrong, `running` and not listed 40 s after the upgrade.

**Cause.** Renewals waited as merges do: for five seconds without a definition, and for up to an hour after merges had given way to corrections.

**Fix.** During such a wait, every eighth epoch looks for views to renew.

**Cost.** A renewal can begin between a script's definitions. A `CREATE` over such a view then gets `55000`, as it does during any replacement.

**Test.** `a_renewal_does_not_wait_for_a_pause_between_definitions` in `meta`, which was seen to fail.
