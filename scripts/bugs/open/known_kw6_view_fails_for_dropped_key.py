"""A view equals its query, and a join does not fail on rows that do not decide the result.

Trigger: a meter that is in no table sends two readings of 1e308. The views add up the readings
of known meters only.
Expected: each view has its query's rows.
Comes: the queries answer, and the views give 22003.
With --control the unknown meter's readings are small.
"""

import sys

import psycopg

from lab import Cluster

QUERIES = {
    "subquery": "SELECT meter, sum(kw) FROM readings WHERE meter IN (SELECT id FROM meters) GROUP BY 1",
    "outer_join": "SELECT id, sum(kw) FROM meters LEFT JOIN readings ON meter = id GROUP BY 1",
    "two_joins": "SELECT name, sum(kw) FROM readings JOIN meters ON meter = id JOIN sites USING (site) GROUP BY 1",
    "one_join": "SELECT site, sum(kw) FROM readings JOIN meters ON meter = id GROUP BY 1",
}


def rows(sql):
    try:
        return sorted(db.execute(sql))
    except psycopg.Error as error:
        return error.sqlstate


with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect(1) as db:
    db.execute("CREATE TABLE readings (meter int, kw double precision)")
    db.execute("CREATE TABLE meters (id int PRIMARY KEY, site int)")
    db.execute("CREATE TABLE sites (site int PRIMARY KEY, name text)")
    db.execute("INSERT INTO meters VALUES (1, 1); INSERT INTO sites VALUES (1, 'Oslo')")
    for name, query in QUERIES.items():
        db.execute(f"CREATE MATERIALIZED VIEW {name} AS {query}")
    kw = 7 if "--control" in sys.argv else 1e308
    db.execute("INSERT INTO readings VALUES (1, 5), (99, %s), (99, %s)", (kw, kw))
    db.execute("FLUSH")
    pairs = {name: (rows(query), rows(f"SELECT * FROM {name}")) for name, query in QUERIES.items()}
if wrong := [
    f"{name}: expected {query}, got {view}"
    for name, (query, view) in pairs.items()
    if query != view
]:
    print("BUG:", "; ".join(wrong))
    sys.exit(1)
print("HOLDS: every view equals its query")
