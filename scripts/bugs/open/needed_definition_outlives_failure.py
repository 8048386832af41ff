"""Nothing commits in part, and one query is one transaction.

Trigger: no fault. One query makes a table from a query, and then fails as it reads that table. A
transaction cannot read its own rows, so the table is committed first. `--control` fails without reading it.
Expected: there is no such table.
Comes: there is, and the error comes with a warning that says so.
"""

import sys

import psycopg

from lab import Cluster

read = "SELECT 1 / 0" if "--control" in sys.argv else "SELECT 1 / n FROM t"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    try:
        db.execute(f"CREATE TABLE t AS SELECT 0 AS n; {read}")
    except psycopg.errors.DivisionByZero:
        tables = db.execute("SELECT tablename FROM pg_tables").fetchall()
if tables:
    print(f"BUG: expected no table after the failed query, got {tables}")
    sys.exit(1)
print("HOLDS: the failed query has left nothing")
