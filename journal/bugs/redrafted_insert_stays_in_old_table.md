# Redrafted insert stays in old table

**Found by.** An independent test of writes and definitions, run by a model.

**How it showed.** A transaction inserted into `current` and renamed it, while another rotated that table. The row ended in the other's archive.

**Cause.** Drafting again gave the write to the new table of that name, but rows from before the rename were already encoded for the old one.

**Fix.** Only a table that the transaction creates can have a successor.

**Cost.** A text that alters and writes a table which another connection replaces meanwhile gets `40001`.

**Test.** `a_transaction_and_a_change_of_its_names_have_a_serial_order` in `gateway/tests/clients/names.rs`. It was written with the fix, so only the script was seen to fail.
psycopg cannot leave its pipeline after that `40001`, and raises another error, so the script was rerun with that one caught too.
That is the driver's doing: psycopg 3.3 raises the same "cannot exit pipeline mode while busy" when PostgreSQL 15 fails a pipeline's commit, on a deferred constraint.
