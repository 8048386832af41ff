"""Accepted SQL means what it does in PostgreSQL.

Trigger: no fault. Under a rollup of lower(name), name ILIKE stands beside lower(name) LIKE with the
same pattern. `--control` gives that another pattern.
Expected: the ILIKE has a value in 2 rows.
Comes: in 1.
"""

import sys

import psycopg

from lab import Cluster

PART = "b" if "--control" in sys.argv else "a"
QUERY = f"""SELECT count(b) FROM (SELECT name ILIKE 'a' b, lower(name) LIKE '{PART}' c
FROM r GROUP BY ROLLUP (name, lower(name))) z"""
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE r (name text); INSERT INTO r VALUES ('a')")
    try:
        found: object = db.execute(QUERY).fetchall()
    except psycopg.Error as error:
        found = f"{error.sqlstate} {error}"
if found != [(2,)]:
    print(f"BUG: expected 2, got {found}")
    sys.exit(1)
print("HOLDS: the answer is PostgreSQL's")
