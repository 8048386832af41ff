# `recover` gives a key the spelling of an upsert

**Found by** an independent test of [the rules for rare SQL](../rare-sql.md#the-others), run by a model.

**How it showed.** `ON CONFLICT` had kept the key `1.0` in an upsert of `1.00`. After `recover` had applied that write again, the key was `1.00`.

**Cause.** Recovery took each key's last row as it was logged, and so treated a merge as a plain upsert.

**Fix.** Sifting notes which earlier row spells the key. If all of the key's writes are merges, its partition looks for a stored row first.

**Test.** `keys_keep_their_spellings_and_tables_their_oids_through_recovery_and_restore` (healing).
