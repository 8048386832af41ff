"""A write under a saved name succeeds and changes nothing, even if it could no longer be bound.

Trigger: no fault. A named text copies a table with `SELECT *`, and then widens that table. It
succeeds, and is sent again, as after a lost answer. `--control` lists the columns.
Expected: success, as a repeat.
Comes: 42601 on every try, which says that the write was not saved.
"""

import sys

import psycopg

from lab import Cluster

COLUMNS = "i" if "--control" in sys.argv else "*"
WRITE = f"INSERT INTO archive SELECT {COLUMNS} FROM sites; ALTER TABLE sites ADD COLUMN zone int"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE sites (i int); CREATE TABLE archive (i int)")
    db.execute(f"SET write_id = 'p:1'; {WRITE}")
    try:
        db.execute(f"SET write_id = 'p:1'; {WRITE}")
    except psycopg.Error as error:
        print(f"BUG: expected the repeat to succeed, got {error.sqlstate} {error}")
        sys.exit(1)
print("HOLDS: the repeat has succeeded")
