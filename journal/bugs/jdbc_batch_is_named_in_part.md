# A name covers only the first part of a JDBC batch (open)

**Found by** an independent test of the clients, run by a model. [A script](../../scripts/bugs/open/jdbc_batch_is_named_in_part.py) shows it.

**How it shows.** With autocommit on, a program sets `write_id`, runs a batch of 1,000 `INSERT`s, and sends both again. The table then has about 1,750 rows.

**Cause.** The driver sends a Sync after about every 255 statements, which ends an implicit transaction. The first part uses the name up, and the others have none.

**Why it stays.** The server gets the same messages as from a program that runs a named batch of 255 and then unnamed ones. Those must be saved, also after a repeat.
Carrying the name on would lose them, and refusing them would break programs that follow the manual. No change to the code was tried.

**What to do.** With `setAutoCommit(false)` the batch is one transaction under one name, as the script's control shows.
