"""A role that may only read a stream cannot keep its rows from expiring.

Trigger: the role creates a view that divides by a column, and a row has a zero there. In the
control it has a one.
Expected: the owner no longer sees the row once it has expired.
Comes: the row stays, as all the stream's rows do until the view is mended or dropped.
"""

import sys
import time

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute(
        "CREATE TABLE r (ts timestamptz, n int) WITH (time_column = 'ts', retention = '5 seconds')"
    )
    db.execute("CREATE ROLE guest LOGIN PASSWORD 'a password of hers'")
    db.execute("GRANT SELECT ON r TO guest; GRANT CREATE ON SCHEMA public TO guest")
    guest = cluster.connect(user="guest", password="a password of hers")
    guest.execute("CREATE MATERIALIZED VIEW ratio AS SELECT sum(1 / n) FROM r")
    db.execute("INSERT INTO r VALUES (now(), %s)", [int("--control" in sys.argv)])
    time.sleep(10)
    db.execute("FLUSH")
    (got,) = db.execute("SELECT count(*) FROM r").fetchone()

if got:
    print(f"BUG: expected no row, got {got}")
    sys.exit(1)
print("HOLDS: the row has expired")
