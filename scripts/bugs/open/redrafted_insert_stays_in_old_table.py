"""A transaction inserts into a table and renames it, but its row ends up in another connection's archive.

Promise: an overtaken write is run again or gets 40001.
Trigger: without BEGIN, one transaction has a definition, an INSERT into `current`, and its renaming to
`mine`. Before it ends, another connection renames `current` to `theirs` and creates it anew.
Right: the transaction fails, or `mine` has the row.
Control: the other connection goes first.
"""

import sys
import time

import psycopg

from cases import answer
from lab import Cluster

ROTATE = "ALTER TABLE current RENAME TO theirs; CREATE TABLE current (kwh int)"
with Cluster(sys.argv[1]) as cluster, cluster.connect(2) as other:
    other.execute("CREATE TABLE current (kwh int)")
    if "--control" in sys.argv:
        other.execute(ROTATE)
    try:
        with cluster.connect(1) as db, db.pipeline():
            db.execute("CREATE TEMP TABLE scratch (x int)")
            db.execute("INSERT INTO current VALUES (5)")
            db.execute("ALTER TABLE current RENAME TO mine")
            db.pgconn.send_flush_request()
            db.pgconn.flush()
            time.sleep(2)
            if "--control" not in sys.argv:
                other.execute(ROTATE)
        expected = ["1", "0"]
    except psycopg.errors.SerializationFailure:
        expected = ["42P01", "0"]
    other.execute("FLUSH")
    found = [answer(other, f"SELECT count(*) FROM {table}") for table in ("mine", "theirs")]
if found != expected:
    print(f"BUG: expected {expected} rows in mine and theirs, and found {found}")
    sys.exit(1)
print("HOLDS: the row went with its transaction's table")
