"""Accepted SQL means what it does in PostgreSQL.

Trigger: no fault. The FILTER of a string_agg(DISTINCT) has an IN subquery, and rejects a row on
which the argument fails. `--control` has a list in its place.
Expected: 2,3.
Comes: 22012.
"""

import sys

import psycopg

from lab import Cluster

PART = "2, 3" if "--control" in sys.argv else "SELECT m FROM s WHERE m > 0"
QUERY = f"""SELECT string_agg(DISTINCT (6 / m)::text, ',') FILTER (WHERE m IN ({PART})) FROM s"""
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE s (m int); INSERT INTO s VALUES (0), (2), (3)")
    try:
        found: object = db.execute(QUERY).fetchall()
    except psycopg.Error as error:
        found = f"{error.sqlstate} {error}"
if found != [("2,3",)]:
    print(f"BUG: expected 2,3, got {found}")
    sys.exit(1)
print("HOLDS: the answer is PostgreSQL's")
