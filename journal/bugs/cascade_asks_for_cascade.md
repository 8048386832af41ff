# `DROP SCHEMA ... CASCADE` asked for `CASCADE`

**Found by** the history check, once, on a very busy machine.

**How it showed.** `2BP01`, "use CASCADE to drop that too", in the clean-up of two scenarios. Each schema had only its first table, so a fault had probably left that `CREATE` in doubt.

**Cause.** The statement drops the relations that its node knows of, and then the schema. A table whose `CREATE` took effect in between was left, and the second step did not know of the `CASCADE`.

**Fix.** It does, and gives `40001`, as for any definition that another has overtaken. Dropping the new table too would drop what the transaction never saw.

**Test.** `a_cascade_that_meets_a_newer_table_can_be_tried_again` (`gateway/tests/clients/overtaken.rs`).
