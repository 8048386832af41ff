"""After RESUME a view holds what an unbroken one would, and a late change to an expired row is
dropped.

Trigger: a view with a retention and a reader is suspended, and a huge write gives it a
backlog. A reading then arrives whose time has expired since that write. Then RESUME.
Expected: the reader goes without it. Got: it counts it, and is listed as outdated.
Control: the reading had expired before that write.
"""

import sys
import time

from lab import Cluster

RETENTION, ROWS = 10, 3_000_000
with Cluster(sys.argv[1]) as cluster, cluster.connect(1) as db:
    db.execute("CREATE TABLE readings (ts timestamptz, site int, tariff int)")
    db.execute(
        f"CREATE MATERIALIZED VIEW recent WITH (time_column = 'ts', retention = '{RETENTION} s') AS "
        "SELECT * FROM readings"
    )
    db.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM recent")
    db.execute("ALTER MATERIALIZED VIEW recent SUSPEND")
    db.execute(
        "INSERT INTO readings SELECT now() + interval '1 day', g, 1 "
        f"FROM generate_series(1, {ROWS}) g"
    )
    db.execute("FLUSH")
    at = time.time() - (3600 if "--control" in sys.argv else 0)
    time.sleep(RETENTION + 4)
    db.execute("INSERT INTO readings VALUES (to_timestamp(%s), 0, 1)", [at])
    db.execute("FLUSH")
    db.execute("ALTER MATERIALIZED VIEW recent RESUME")
    (got,) = db.execute("SELECT * FROM total").fetchone()
    listed = db.execute("SELECT name FROM system.views WHERE outdated IS NOT NULL").fetchall()
if got != ROWS:
    assert (got, listed) == (ROWS + 1, [("total",)]), f"it has {got}, and {listed} are listed"
    print(f"BUG: expected the reader to count {ROWS} readings, got {got}")
    sys.exit(1)
print("HOLDS: the late reading was dropped")
