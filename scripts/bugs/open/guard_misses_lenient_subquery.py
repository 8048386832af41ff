"""AND, OR and subqueries do not fail on rows that do not decide the result.

Trigger: a subquery behind OR computes from the outer row through coalesce, and a row that the OR
has decided has a value on which that fails. The control has no such row.
Expected: both rows, as in PostgreSQL.
Comes: 22012.
"""

import sys

import psycopg

from lab import Cluster

QUERY = """SELECT id FROM t
    WHERE n <= 0 OR EXISTS (SELECT FROM u WHERE u.id = 1 / coalesce(t.n, 1)) ORDER BY id"""

with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE t (id int, n int); CREATE TABLE u (id int)")
    decided = -1 if "--control" in sys.argv else 0
    db.execute(f"INSERT INTO t VALUES (1, 1), (2, {decided}); INSERT INTO u VALUES (1)")
    try:
        got = db.execute(QUERY).fetchall()
    except psycopg.Error as error:
        got = error.sqlstate

if got != [(1,), (2,)]:
    print(f"BUG: expected [(1,), (2,)], got {got}")
    sys.exit(1)
print("HOLDS: both rows are there")
