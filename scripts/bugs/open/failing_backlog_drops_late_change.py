"""After RESUME a view holds what an unbroken one would, and a failing view takes every change.

Trigger: a view with a retention and a reader is suspended, and a changed tariff gives it a backlog.
Its times are no buckets. A reading arrives on which it fails. Another of its rows then expires, and
gets a late reading. The bad reading is deleted. Then RESUME.
Expected: the reader has the late reading, as when nothing is suspended. Got: it was dropped.
Control: the view is not suspended.
"""

import sys
import time

from lab import Cluster

RETENTION = 40
with Cluster(sys.argv[1]) as cluster, cluster.connect(1) as db:
    db.execute("CREATE TABLE readings (ts timestamptz, site int, tariff int)")
    db.execute("CREATE TABLE tariffs (tariff int PRIMARY KEY, plan int)")
    db.execute("INSERT INTO tariffs VALUES (1, 1), (2, 2)")
    db.execute(
        "INSERT INTO readings SELECT now() + interval '1 day', g, 2 FROM generate_series(1, 200000) g"
    )
    db.execute(
        f"CREATE MATERIALIZED VIEW used WITH (time_column = 'ts', retention = '{RETENTION} seconds') AS "
        "SELECT ts, site, plan, plan / site AS share FROM readings JOIN tariffs USING (tariff)"
    )
    db.execute("CREATE MATERIALIZED VIEW bills AS SELECT plan, count(*) FROM used GROUP BY 1")
    start = db.execute("SELECT now() FROM bills").fetchone()[0]
    db.execute("INSERT INTO readings VALUES (%s, 1, 1)", [start])
    db.execute("SELECT * FROM bills")
    if "--control" not in sys.argv:
        db.execute("ALTER MATERIALIZED VIEW used SUSPEND")
    db.execute("UPDATE tariffs SET plan = 3 WHERE tariff = 2")
    time.sleep(RETENTION / 2)
    db.execute("INSERT INTO readings VALUES (now() + interval '1 day', 0, 1)")
    time.sleep(RETENTION / 2 + 4)
    db.execute("INSERT INTO readings VALUES (%s, 2, 1)", [start])
    time.sleep(2)
    db.execute("DELETE FROM readings WHERE site = 0")
    db.execute("ALTER MATERIALIZED VIEW used RESUME")
    got = db.execute("SELECT count FROM bills WHERE plan = 1").fetchone()[0]
if got != 2:
    print(f"BUG: expected the reader to count 2 readings, as without the suspension, got {got}")
    sys.exit(1)
print("HOLDS: the late reading was taken while the view failed")
