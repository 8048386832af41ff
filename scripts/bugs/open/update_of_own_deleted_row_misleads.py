"""A statement sees its transaction's earlier writes, or gets 0A000.

Trigger: a transaction deletes a row by its key, and then sets a NOT NULL column of it to NULL.
The control sets it to 2.
Expected: no row is updated, as in PostgreSQL 15, or 0A000.
Comes: 23502, for a row that is gone.
"""

import sys

import psycopg

from lab import Cluster

VALUE = "2" if "--control" in sys.argv else "nullif(v, 1)"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE t (id int PRIMARY KEY, v int NOT NULL); INSERT INTO t VALUES (1, 1)")
    db.execute("BEGIN; DELETE FROM t WHERE id = 1")
    try:
        found = db.execute(f"UPDATE t SET v = {VALUE} WHERE id = 1").statusmessage
    except psycopg.Error as error:
        found = error.sqlstate

if found not in ("UPDATE 0", "0A000"):
    print(f"BUG: expected UPDATE 0 or 0A000, got {found}")
    sys.exit(1)
print(f"HOLDS: {found}")
