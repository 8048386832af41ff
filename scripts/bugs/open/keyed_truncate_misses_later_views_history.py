"""`TRUNCATE t` removes all that `t` gave its views, through expired rows too, or gets `40001` if
the first row of such a view expires before it commits.

Trigger: no fault. A block truncates a keyed table that has no view with a retention. Before it
commits, another connection creates one, with a rollup over it, and the row expires there.
`--control` creates them before the block.
Expected: an empty table and an empty rollup, or 40001 and nothing changed.
Comes: COMMIT succeeds and the table is empty, but the rollup keeps the truncated row for good.
"""

import sys
import time

import psycopg

from lab import Cluster

VIEWS = [
    "CREATE MATERIALIZED VIEW recent WITH (time_column = 'ts', retention = '3 seconds') AS SELECT * FROM invoices",
    "CREATE MATERIALIZED VIEW total AS SELECT sum(amount) FROM recent",
]
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db, cluster.connect() as other:
    db.execute("CREATE TABLE invoices (id int PRIMARY KEY, ts timestamptz, amount int)")
    db.execute("INSERT INTO invoices VALUES (1, now(), 100)")
    steps = [(db, "BEGIN; TRUNCATE invoices")]
    views = [(other, sql) for sql in VIEWS]
    for connection, sql in views + steps if "--control" in sys.argv else steps + views:
        connection.execute(sql)
    time.sleep(5)
    try:
        db.execute("COMMIT")
        wanted = (0, None)
    except psycopg.errors.SerializationFailure:
        wanted = (1, 100)
    got = db.execute("SELECT count(*), (SELECT * FROM total) FROM invoices").fetchone()
if got != wanted:
    print(f"BUG: expected (rows, rollup) to be {wanted}, got {got}")
    sys.exit(1)
print("HOLDS: the rollup agrees with the table")
