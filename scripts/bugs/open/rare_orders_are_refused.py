"""A valid query is answered, whatever it is ordered by.

Trigger: DISTINCT over the first row of a CUBE, in an order whose keys are partly constants. The
control orders by the other keys alone.
Expected: one row, as in PostgreSQL.
Comes: 0A000, with a plan that "does not satisfy order requirements".
"""

import sys

import psycopg

from lab import Cluster

ORDER = "1, 3" if "--control" in sys.argv else "4 DESC NULLS LAST, 5 DESC, 1 NULLS FIRST, 2 DESC, 3"
QUERY = f"""SELECT DISTINCT * FROM (
    SELECT a, 3.5::real AS x, sum(b) AS s, false AS f, 1.5::real AS y FROM t
    GROUP BY CUBE (a, b) ORDER BY {ORDER} LIMIT 1) first"""

with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE t (a int, b smallint); INSERT INTO t VALUES (1, 1), (2, 2)")
    try:
        got = len(db.execute(QUERY).fetchall())
    except psycopg.Error as error:
        got = error.sqlstate

if got != 1:
    print(f"BUG: expected 1 row, got {got}")
    sys.exit(1)
print("HOLDS: the row is there")
