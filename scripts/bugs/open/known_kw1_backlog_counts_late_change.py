"""After RESUME a view holds what an unbroken one would, and a late change to an expired row is
dropped.

Trigger: a view with a retention and a reader is suspended, and a large price change gives it a
backlog. One of its rows then expires, and a late reading for that row arrives. Then RESUME.
Expected: the reader has 1 for that site, as when nothing is suspended. Got: 101. It has counted
the late reading.
Control: the view is not suspended.
"""

import sys
import time

from lab import Cluster

RETENTION = 30
with Cluster(sys.argv[1]) as cluster, cluster.connect(1) as db:
    db.execute("CREATE TABLE readings (ts timestamptz, site int, tariff int, kwh int)")
    db.execute("CREATE TABLE prices (tariff int PRIMARY KEY, price int)")
    db.execute("INSERT INTO prices VALUES (1, 1), (2, 1)")
    db.execute(
        "INSERT INTO readings SELECT now() + interval '1 day', 2, 2, g FROM generate_series(1, 1000000) g"
    )
    db.execute(
        f"CREATE MATERIALIZED VIEW costs WITH (time_column = 'ts', retention = '{RETENTION} seconds') AS "
        "SELECT ts, site, kwh::bigint * price AS cost FROM readings JOIN prices USING (tariff)"
    )
    db.execute("CREATE MATERIALIZED VIEW bills AS SELECT site, sum(cost) FROM costs GROUP BY 1")
    moment = db.execute("SELECT now()").fetchone()[0]
    db.execute("INSERT INTO readings VALUES (%s, 1, 1, 1)", (moment,))
    db.execute("FLUSH")
    if "--control" not in sys.argv:
        db.execute("ALTER MATERIALIZED VIEW costs SUSPEND")
    db.execute("UPDATE prices SET price = 2 WHERE tariff = 2")
    time.sleep(RETENTION + 3)
    if "--control" in sys.argv:
        db.execute("SELECT * FROM bills")
    db.execute("INSERT INTO readings VALUES (%s, 1, 1, 100)", (moment,))
    db.execute("FLUSH")
    db.execute("ALTER MATERIALIZED VIEW costs RESUME")
    got = db.execute("SELECT sum FROM bills WHERE site = 1").fetchone()[0]
if got != 1:
    print(f"BUG: expected the reader to have 1, as without the suspension, got {got}")
    sys.exit(1)
print("HOLDS: the late reading was dropped")
