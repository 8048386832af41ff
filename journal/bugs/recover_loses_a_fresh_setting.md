# `recover` lost a setting, and kept the definitions that followed it

**Found by** the model that restored a test's earlier order of statements.

**How it showed.** `ALTER SYSTEM`, `DROP TABLE` and `CREATE TABLE` went through a node that survived, just before two others were lost. After `recover` only the setting was as before.

**Cause.** A node learns the settings from the answer to its next report, and the loss came first. The test had hidden this by running its slow updates in between.

**Fix.** `ALTER SYSTEM` waits up to 2 s until its own node has heard the new value.

**Cost.** It takes up to one period of reports longer, which is 0.2 to 0.5 s.

**Test.** `uneven_survivors_keep_no_part_of_the_updates_before_a_drop_and_a_create` (healing) was seen to fail so. It is a race, and may pass without the fix.
