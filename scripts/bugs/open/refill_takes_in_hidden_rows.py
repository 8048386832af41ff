"""A view that is created while held rows are hidden "goes without them for good", and `TRUNCATE t`
keeps what other tables gave a view.

Trigger: no fault. A view over two tables is created while an expired row of the first is
hidden. While an unrelated view of that stream fails, the second table, which is empty, is
truncated. `--control` leaves the TRUNCATE out.
Expected: the view's sum stays 1, which its query gives too once the failing view is healed.
Comes: 51 for good. The refill has added a row that had expired before the view was created.
"""

import sys

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    for sql in [
        "CREATE TABLE s (ts timestamptz, n int) WITH (time_column = 'ts', retention = '7 days')",
        "CREATE TABLE manual (n int)",
        "CREATE MATERIALIZED VIEW paused AS SELECT ts, n FROM s",
        "ALTER MATERIALIZED VIEW paused SUSPEND",
        "FLUSH",
        "INSERT INTO s VALUES ('1970-01-01', 50), (now(), 1)",
        "FLUSH",
        "CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM (SELECT n FROM s UNION ALL SELECT n FROM manual) u",
        "CREATE MATERIALIZED VIEW ratio AS SELECT sum(100 / n) FROM s",
        "INSERT INTO s VALUES (now(), 0)",
        "FLUSH",
    ]:
        db.execute(sql)
    before = db.execute("SELECT * FROM total").fetchone()[0]
    if "--control" not in sys.argv:
        db.execute("TRUNCATE manual")
    db.execute("DELETE FROM s WHERE n = 0")
    db.execute("ALTER MATERIALIZED VIEW paused RESUME")
    after = db.execute("SELECT * FROM total").fetchone()[0]
if (before, after) != (1, 1):
    print(f"BUG: expected 1 before and after truncating an empty table, got {before} and {after}")
    sys.exit(1)
print("HOLDS: the view keeps its sum")
