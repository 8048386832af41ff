"""A view's retention drops late changes, and a suspension changes no view's rows.

Trigger: `minutes` has a retention and two readers. A reading fails one of them, which is suspended.
The reading is corrected. Its row then expires, and gets a late reading.
Expected: the other reader drops that. Got: it counts it, and is listed as outdated.
Control: nothing is suspended.
"""

import sys
import time

from lab import Cluster

RETENTION = 8
with Cluster(sys.argv[1]) as cluster, cluster.connect(1) as db:
    db.execute("CREATE TABLE readings (ts timestamptz, watts int)")
    db.execute(
        f"CREATE MATERIALIZED VIEW minutes WITH (time_column = 'ts', retention = '{RETENTION} s') "
        "AS SELECT ts, sum(watts) AS watts FROM readings GROUP BY ts"
    )
    db.execute("CREATE MATERIALIZED VIEW running AS SELECT sum(watts) FROM minutes")
    db.execute("CREATE MATERIALIZED VIEW resting AS SELECT 100 / watts FROM minutes")
    (now,) = db.execute("SELECT now()").fetchone()
    db.execute("INSERT INTO readings VALUES (%s, 0)", [now])
    db.execute("FLUSH")
    if "--control" not in sys.argv:
        db.execute("ALTER MATERIALIZED VIEW resting SUSPEND")
    db.execute("UPDATE readings SET watts = 1")
    time.sleep(RETENTION + 6)
    db.execute("INSERT INTO readings VALUES (%s, 100)", [now])
    db.execute("FLUSH")
    db.execute("ALTER MATERIALIZED VIEW resting RESUME")
    (got,) = db.execute("SELECT * FROM running").fetchone()
    listed = db.execute("SELECT name FROM system.views WHERE outdated IS NOT NULL").fetchall()
if got != 1:
    print(f"BUG: expected 1, got {got}; outdated: {listed}")
    sys.exit(1)
print("HOLDS: the late reading was dropped")
