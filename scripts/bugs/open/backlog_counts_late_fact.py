"""After RESUME a view holds what an unbroken one would, and a late change to an expired row is
dropped.

Trigger: a view adds up readings before it joins them with their tariffs. It has a retention and a
reader, and is suspended, and a changed tariff gives it a backlog. One of its rows then expires, and
a late reading for that row arrives. Then RESUME.
Expected: the reader has 1 for that plan, as when nothing is suspended. Got: 101.
Control: the view is not suspended.
"""

import sys
import time

from lab import Cluster

RETENTION = 20
with Cluster(sys.argv[1]) as cluster, cluster.connect(1) as db:
    db.execute("CREATE TABLE readings (ts timestamptz, site int, tariff int, kwh int)")
    db.execute("CREATE TABLE tariffs (tariff int PRIMARY KEY, plan int)")
    db.execute("INSERT INTO tariffs VALUES (1, 1), (2, 2)")
    db.execute(
        "INSERT INTO readings SELECT now() + interval '1 day', g, 2, 1 FROM generate_series(1, 400000) g"
    )
    db.execute(
        f"CREATE MATERIALIZED VIEW used WITH (time_column = 'ts', retention = '{RETENTION} seconds') AS "
        "SELECT ts, site, plan, sum(kwh) AS kwh FROM readings JOIN tariffs USING (tariff) GROUP BY 1, 2, 3"
    )
    db.execute("CREATE MATERIALIZED VIEW bills AS SELECT plan, sum(kwh) FROM used GROUP BY 1")
    moment = db.execute("SELECT now()").fetchone()[0]
    db.execute("INSERT INTO readings VALUES (%s, 1, 1, 1)", (moment,))
    db.execute("FLUSH")
    if "--control" not in sys.argv:
        db.execute("ALTER MATERIALIZED VIEW used SUSPEND")
    db.execute("UPDATE tariffs SET plan = 3 WHERE tariff = 2")
    time.sleep(RETENTION + 3)
    if "--control" in sys.argv:
        db.execute("SELECT * FROM bills")
    db.execute("INSERT INTO readings VALUES (%s, 1, 1, 100)", (moment,))
    db.execute("FLUSH")
    db.execute("ALTER MATERIALIZED VIEW used RESUME")
    got = db.execute("SELECT sum FROM bills WHERE plan = 1").fetchone()[0]
if got != 1:
    print(f"BUG: expected the reader to have 1, as without the suspension, got {got}")
    sys.exit(1)
print("HOLDS: the late reading was dropped")
