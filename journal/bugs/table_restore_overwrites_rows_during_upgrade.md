# `restore --table` overwrote confirmed rows during an upgrade

**Found by.** An independent test of backups, run by a model.

**How it shows.** A client of a node of 0.3.0 writes to the unfinished table, and the restore replaces its rows.

**Cause.** That node lets writes in, and the count that would show it is sent only in format 5.

**Fix.** Both the command and the node refuse to begin until the upgrade is finished. A count would only have reported the loss.

**Test.** `scripts/bugs/mended/table_restore_overwrites_rows_during_upgrade.py`, with which its finder showed it.

**Cost.** No single table can be restored during a rolling upgrade.
