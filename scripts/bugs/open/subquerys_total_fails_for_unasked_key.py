"""A subquery does not fail on rows that do not decide the result.

Trigger: no fault. A meter that is in no table sends two readings of 1e308, and a correlated
subquery adds up each known meter's. `--control` sends readings of 1e307.
Expected: the known meter's total, from the query and from its view.
Comes: 22003 from both.
"""

import sys

import psycopg

from lab import Cluster

HUGE = "1e307" if "--control" in sys.argv else "1e308"
QUERY = "SELECT id, (SELECT sum(kw) FROM readings WHERE meter = id) FROM meters"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE meters (id int PRIMARY KEY); INSERT INTO meters VALUES (1)")
    db.execute("CREATE TABLE readings (meter int, kw float8)")
    db.execute(f"INSERT INTO readings VALUES (1, 2), (9, {HUGE}), (9, {HUGE})")
    db.execute(f"CREATE MATERIALIZED VIEW totals AS {QUERY}")
    for read in (QUERY, "TABLE totals"):
        try:
            found = str(db.execute(read).fetchall())
        except psycopg.Error as error:
            found = f"{error.sqlstate} {error}"
        if found != "[(1, 2.0)]":
            print(f"BUG: expected a total of 2 from {read}, got {found}")
            sys.exit(1)
print("HOLDS: only the known meter was added up")
