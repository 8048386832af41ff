"""An aggregate's argument is not computed for the rows that its FILTER rules out.

Trigger: a view's aggregate has a FILTER, and its argument is a CASE that leads to a correlated
subquery. The CASE's test fails for a row that the FILTER rules out. The control has no such row.
Expected: the sum of the other rows, as in PostgreSQL and with 8ad98c4.
Comes: 22012.
"""

import sys

import psycopg

from lab import Cluster

VIEW = """CREATE MATERIALIZED VIEW v AS
    SELECT sum(CASE WHEN 10 / n > 5 THEN (SELECT max(u.id) FROM t u WHERE u.id = t.id + 1) END)
    FILTER (WHERE n <> 0) FROM t"""

with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE t (id int, n int)")
    db.execute(f"INSERT INTO t VALUES (1, 1), (2, {9 if '--control' in sys.argv else 0})")
    try:
        db.execute(VIEW)
        got = db.execute("TABLE v").fetchall()
    except psycopg.Error as error:
        got = error.sqlstate

if got != [(2,)]:
    print(f"BUG: expected [(2,)], got {got}")
    sys.exit(1)
print("HOLDS: the view has the sum")
