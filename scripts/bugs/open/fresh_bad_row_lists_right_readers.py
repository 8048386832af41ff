"""A reader that has counted no late change is not listed as outdated (docs/backlog.md).

Trigger: a view with a retention computes over a UNION ALL of aggregates, and has a suspended
reader. A fresh row fails it, and is deleted. No row is ever late.
Expected: nothing is listed. Got: both readers are, for as long as they exist.
Control: nothing is suspended.
"""

import sys
import time

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect(1) as db:
    for table in ("north", "south"):
        db.execute(f"CREATE TABLE {table} (ts timestamptz, volts int)")
    db.execute(
        "CREATE MATERIALIZED VIEW amps WITH (time_column = 'ts', retention = '7 days') AS "
        "SELECT ts, 100 / low AS amps FROM (SELECT ts, min(volts) AS low FROM north GROUP BY 1 "
        "UNION ALL SELECT ts, min(volts) FROM south GROUP BY 1) parts"
    )
    db.execute("CREATE MATERIALIZED VIEW running AS SELECT sum(amps) FROM amps")
    db.execute("CREATE MATERIALIZED VIEW resting AS SELECT ts, amps FROM amps")
    if "--control" not in sys.argv:
        db.execute("ALTER MATERIALIZED VIEW resting SUSPEND")
    for volts in (1, 0):
        db.execute("INSERT INTO north VALUES (now(), %s)", [volts])
        time.sleep(3)
    db.execute("DELETE FROM north WHERE volts = 0")
    db.execute("ALTER MATERIALIZED VIEW resting RESUME")
    time.sleep(2)
    listed = db.execute("SELECT name FROM system.views WHERE outdated IS NOT NULL").fetchall()
if listed:
    print(f"BUG: expected no view to be outdated, got {listed}")
    sys.exit(1)
print("HOLDS: no view is listed")
