# One role's CHECK held up everyone's ALTER TABLE

**Found by** an independent test of rights, run by a model.

**How it showed.** `SET NOT NULL` on a table of one row took 18 s, while another role added a costly `CHECK` to its own.

**Cause.** Only one transaction at a time could lock tables, so that no two would wait for each other.

**Fix.** A transaction that changes only the tables that it locks waits for no other lock afterwards. So it may take its own beside those of other tables.

**Cost.** A new step of transactions, from format 5 on. One that also writes, drops or truncates other tables still waits for every lock.

**Test.** [The script](../../scripts/bugs/mended/one_roles_check_blocks_all_others.py), which showed the bug without the fix.
