"""A view's retention drops late changes, and a suspension changes no view's rows.

Trigger: `minutes` has a retention and two readers, of which one is suspended. A bad reading fails
`minutes`, and is deleted at once. A row then expires, and gets a late reading.
Expected: both readers drop it. Got: both count it, even the one that ran, and neither is outdated.
Control: nothing is suspended.
"""

import sys
import time

from lab import Cluster

RETENTION = 8
with Cluster(sys.argv[1]) as cluster, cluster.connect(1) as db:
    db.execute("CREATE TABLE readings (ts timestamptz, watts int, volts int)")
    db.execute(
        f"CREATE MATERIALIZED VIEW minutes WITH (time_column = 'ts', retention = '{RETENTION} s') "
        "AS SELECT ts, sum(watts / volts) AS amps FROM readings GROUP BY ts"
    )
    for reader in ("running", "resting"):
        db.execute(f"CREATE MATERIALIZED VIEW {reader} AS SELECT ts, amps FROM minutes")
    (now,) = db.execute("SELECT now()").fetchone()
    db.execute("INSERT INTO readings VALUES (%s, 1, 1)", [now])
    if "--control" not in sys.argv:
        db.execute("ALTER MATERIALIZED VIEW resting SUSPEND")
    db.execute("INSERT INTO readings VALUES (%s, 0, 0)", [now])
    db.execute("FLUSH")
    db.execute("DELETE FROM readings WHERE volts = 0")
    db.execute("SELECT * FROM minutes")
    time.sleep(RETENTION + 6)
    db.execute("INSERT INTO readings VALUES (%s, 100, 1)", [now])
    db.execute("FLUSH")
    db.execute("ALTER MATERIALIZED VIEW resting RESUME")
    got = db.execute("SELECT running.amps, resting.amps FROM running, resting").fetchall()
    listed = db.execute("SELECT name FROM system.views WHERE outdated IS NOT NULL").fetchall()
if got != [(1, 1)]:
    print(f"BUG: expected 1 in both readers, got {got}; outdated: {listed}")
    sys.exit(1)
print("HOLDS: the late reading was dropped")
