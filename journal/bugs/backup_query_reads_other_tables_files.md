# The manual's query of a backup reads another table's files

**Found by** an independent test of the operator's tools, run by a model. 0.3.0's manual has it too.

**How it showed.** In a later backup, the manual's DuckDB query counted 1 of 1,001 rows after `ALTER TABLE ... RENAME`, and 2,000 of 1,000 after `restore --table --as` had copied a keyed table. `restore` itself was right.

**Cause.** The query picked files by the name in their path. Later backups share files by stretch and by checksum, so a path can have a former name, or another table's.

**Fix.** The query picks files by `contents.table`, and finds that id in the manifest's catalog. That also leaves out held rows, with no pattern. It costs nothing.

**Test.** `scripts/bugs/mended/backup_query_reads_other_tables_files.py` runs the query as the manual has it.
