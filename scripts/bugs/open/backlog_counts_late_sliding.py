"""After RESUME a view holds what an unbroken one would, and a late change to an expired row is
dropped.

Trigger: a view has the readings whose tariff is still valid by now(). It has a retention and a
reader, and is suspended, and a changed tariff gives it a backlog. One of its rows then expires, and
some seconds later stops being valid. Then RESUME.
Expected: the reader keeps that row, as when nothing is suspended. Got: it has lost it.
Control: the view is not suspended.
"""

import sys
import time

from lab import Cluster

RETENTION = 40
with Cluster(sys.argv[1]) as cluster, cluster.connect(1) as db:
    db.execute("CREATE TABLE readings (ts timestamptz, site int, tariff int)")
    db.execute("CREATE TABLE tariffs (tariff int PRIMARY KEY, plan int, valid interval)")
    db.execute(f"INSERT INTO tariffs VALUES (1, 1, '{RETENTION + 5} s'), (2, 2, '1 day')")
    db.execute(
        "INSERT INTO readings SELECT now() + interval '1 day', g, 2 FROM generate_series(1, 200000) g"
    )
    db.execute(
        f"CREATE MATERIALIZED VIEW used WITH (time_column = 'ts', retention = '{RETENTION} seconds') AS "
        "SELECT ts, site, plan FROM readings JOIN tariffs USING (tariff) WHERE ts + valid > now()"
    )
    db.execute("CREATE MATERIALIZED VIEW bills AS SELECT plan, count(*) FROM used GROUP BY 1")
    db.execute("INSERT INTO readings VALUES (now(), 1, 1)")
    db.execute("SELECT * FROM bills")
    if "--control" not in sys.argv:
        db.execute("ALTER MATERIALIZED VIEW used SUSPEND")
    db.execute("UPDATE tariffs SET plan = 3 WHERE tariff = 2")
    time.sleep(RETENTION + 8)
    db.execute("ALTER MATERIALIZED VIEW used RESUME")
    got = db.execute("SELECT count(*) FROM bills WHERE plan = 1").fetchone()[0]
if got != 1:
    print("BUG: expected the reader to keep the row that had expired, as without the suspension")
    sys.exit(1)
print("HOLDS: the late change was dropped")
