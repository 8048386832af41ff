"""After RESUME a view holds what an unbroken one would, and a late change to an expired row is
dropped.

Trigger: a view with a retention and a reader adds up a slow expression. It is suspended, and a
write gives that expression a backlog. A row of the view then expires, and gets a late reading.
Then RESUME.
Expected: the reader goes without it. Got: it counts it, and is listed as outdated.
Control: the view is not suspended.
"""

import sys
import time

from lab import Cluster

RETENTION = 40
with Cluster(sys.argv[1]) as cluster, cluster.connect(1) as db:
    db.execute("CREATE TABLE readings (ts timestamptz, site int, size int)")
    db.execute(
        f"CREATE MATERIALIZED VIEW used WITH (time_column = 'ts', retention = '{RETENTION} seconds') AS "
        "SELECT ts, site, sum(size + strpos(md5(repeat('x', size)), 'x')) AS size "
        "FROM readings GROUP BY 1, 2"
    )
    db.execute("CREATE MATERIALIZED VIEW bills AS SELECT site, sum(size) FROM used GROUP BY 1")
    start = db.execute("SELECT now(), count(*) FROM bills").fetchone()[0]
    db.execute("INSERT INTO readings VALUES (%s, 1, 1)", [start])
    db.execute("SELECT * FROM bills")
    if "--control" not in sys.argv:
        db.execute("ALTER MATERIALIZED VIEW used SUSPEND")
    db.execute(
        "INSERT INTO readings SELECT now() + interval '1 day', 2, 200000 + g "
        "FROM generate_series(1, 3000) g"
    )
    time.sleep(RETENTION + 4)
    db.execute("INSERT INTO readings VALUES (%s, 1, 100)", [start])
    db.execute("FLUSH")
    db.execute("ALTER MATERIALIZED VIEW used RESUME")
    got = db.execute("SELECT sum FROM bills WHERE site = 1").fetchone()[0]
    listed = db.execute("SELECT name FROM system.views WHERE outdated IS NOT NULL").fetchall()
assert listed == ([] if got == 1 else [("bills",)]), (
    f"the reader has {got}, and {listed} are listed"
)
if got != 1:
    print(f"BUG: expected the reader to have 1, as without the suspension, got {got}")
    sys.exit(1)
print("HOLDS: the late change was dropped")
