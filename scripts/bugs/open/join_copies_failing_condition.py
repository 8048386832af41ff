"""A condition on one table is not tested on the rows of another (docs/sql.md, order of evaluation).

Trigger: no fault. `t JOIN u ON u.k = t.k WHERE 100 / t.k > 7`, where only `u` has the key 0.
`--control` leaves that row out.
Expected: PostgreSQL's rows.
Comes: 22012, also with LEFT JOIN and with EXISTS.
"""

import sys

import psycopg

from lab import Cluster

EXISTS = "EXISTS (SELECT 1 FROM u WHERE u.k = t.k)"
QUERIES = {
    "SELECT t.k FROM t JOIN u ON u.k = t.k WHERE 100 / t.k > 7": [(2,)],
    "SELECT t.k, u.k FROM t LEFT JOIN u ON u.k = t.k WHERE 100 / t.k > 7": [(1, None), (2, 2)],
    f"SELECT * FROM (SELECT k, {EXISTS} FROM t) z WHERE 100 / k > 7": [(1, False), (2, True)],
}

wrong = []
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE t (k int); CREATE TABLE u (k int)")
    db.execute("INSERT INTO t VALUES (1), (2), (50); INSERT INTO u VALUES (2)")
    if "--control" not in sys.argv:
        db.execute("INSERT INTO u VALUES (0)")
    db.execute("FLUSH")
    for query, right in QUERIES.items():
        try:
            got = sorted(db.execute(query))
        except psycopg.Error as error:
            got = error.sqlstate
        if got != right:
            wrong.append(f"expected {right}, got {got}")

if wrong:
    print("BUG: " + "; ".join(wrong))
    sys.exit(1)
print("HOLDS: each query has its rows")
