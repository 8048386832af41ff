"""Views take 20 MB of rows within seconds if their copies fit in memory (B9, V12).

Trigger: 40 views keep the text of another view. 200 rows of 100 kB arrive in eight writes, with
equal short columns.
Expected: a sibling that only counts has them within 30 s. Got: about two rows a second enter.
Control: the texts have 4,000 bytes.
"""

import sys
import time

from lab import Cluster

KEEPERS, SIZE = 40, 4000 if "--control" in sys.argv else 100000
BACKLOG = "SELECT backlog_rows FROM system.views WHERE name = 'total'"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect(1) as db:
    db.execute("CREATE TABLE reports (ts timestamptz, site int, body text)")
    db.execute("CREATE MATERIALIZED VIEW recent AS SELECT * FROM reports")
    # This keeps the readers in a cohort of their own.
    db.execute("CREATE MATERIALIZED VIEW resting AS SELECT count(*) FROM recent")
    db.execute("ALTER MATERIALIZED VIEW resting SUSPEND")
    with db.transaction():
        db.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM recent")
        for n in range(KEEPERS):
            db.execute(f"CREATE MATERIALIZED VIEW k{n} AS SELECT max(body || {n}) FROM recent")
    for _ in range(8):
        db.execute(
            "INSERT INTO reports SELECT now(), 0, g || repeat('x', %s) "
            "FROM generate_series(1, 25) g",
            [SIZE],
        )
    db.execute("FLUSH")
    deadline = time.monotonic() + 30
    while (waiting := db.execute(BACKLOG).fetchone()[0]) and time.monotonic() < deadline:
        time.sleep(1)
if waiting:
    print(f"BUG: expected no backlog after 30 s, got {waiting} of 200 rows")
    sys.exit(1)
print("HOLDS: the readers have all the rows")
