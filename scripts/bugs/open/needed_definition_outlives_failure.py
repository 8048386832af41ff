"""Nothing commits in part, and one query is one transaction.

Trigger: no fault. One query adds a column and fills it with an UPDATE, which fails. The UPDATE
needs the column, so that is added before it. `--control` fails in an INSERT, which does not.
Expected: the table has one column, as before.
Comes: it has the new one too, and the error comes with a warning that says so.
"""

import sys

import psycopg

from lab import Cluster

fill = "UPDATE t SET inverse = 1 / n"
if "--control" in sys.argv:
    fill = "INSERT INTO t VALUES (0, 1 / 0)"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE t (n int)")
    db.execute("INSERT INTO t VALUES (0)")
    try:
        db.execute(f"ALTER TABLE t ADD COLUMN inverse int; {fill}")
    except psycopg.errors.DivisionByZero:
        rows = db.execute("SELECT * FROM t").fetchall()
if rows != [(0,)]:
    print(f"BUG: expected [(0,)] after the failed query, got {rows}")
    sys.exit(1)
print("HOLDS: the failed query has left nothing")
