"""A subquery in the condition of a full join does not fail on a row that the condition ruled out.

Trigger: the subquery divides by a column of one side, behind an OR whose test reads both sides.
The control has no zero.
Expected: two rows, as in PostgreSQL.
Comes: 22012.
"""

import sys

import psycopg

from lab import Cluster

QUERY = """SELECT count(*) FROM t FULL JOIN u ON t.id = u.id
    AND (t.n * u.id = 0 OR EXISTS (SELECT FROM u other WHERE other.id = 1 / t.n))"""

with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE t (id int, n int); CREATE TABLE u (id int)")
    divisor = 1 if "--control" in sys.argv else 0
    db.execute(f"INSERT INTO t VALUES (1, 1), (2, {divisor}); INSERT INTO u VALUES (1), (2)")
    try:
        got = db.execute(QUERY).fetchall()
    except psycopg.Error as error:
        got = error.sqlstate

if got != [(2,)]:
    print(f"BUG: expected [(2,)], got {got}")
    sys.exit(1)
print("HOLDS: both rows are there")
