"""Accepted SQL means what it does in PostgreSQL.

Trigger: no fault. A result is grouped by the place of a subquery's regclass, which HAVING reads.
`--control` groups by its name.
Expected: r.
Comes: 42803.
"""

import sys

import psycopg

from lab import Cluster

PART = "t" if "--control" in sys.argv else "1"
QUERY = f"""SELECT t FROM (SELECT 'r'::regclass t) v GROUP BY {PART} HAVING t IS NOT NULL"""
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE r (id int)")
    try:
        found: object = db.execute(QUERY).fetchall()
    except psycopg.Error as error:
        found = f"{error.sqlstate} {error}"
if found != [("r",)]:
    print(f"BUG: expected r, got {found}")
    sys.exit(1)
print("HOLDS: the answer is PostgreSQL's")
