"""`TRUNCATE` removes all earlier rows, from views too.

Trigger: no fault. A stream is held for a suspended view, and has an expired row that is hidden.
That view is dropped while a later one, which never got the row, is suspended. The later one has
history from another stream, so `TRUNCATE` runs as a DELETE, which sees no hidden row.
Afterwards a view of the stream fails. `--control` suspends no view at first.
Expected: the table, and a view that is created then, have only the row that came after the
TRUNCATE.
Comes: the row from before the TRUNCATE is in the table again, and stays in the new view for
good.
"""

import sys

from lab import Cluster

STREAM = "(ts timestamptz, n int) WITH (time_column = 'ts', retention = '7 days')"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    for sql in [
        f"CREATE TABLE s {STREAM}",
        f"CREATE TABLE other {STREAM}",
        "CREATE MATERIALIZED VIEW first AS SELECT ts, n FROM s",
        "FLUSH" if "--control" in sys.argv else "ALTER MATERIALIZED VIEW first SUSPEND",
        "FLUSH",
        "INSERT INTO s VALUES ('1970-01-01', 50), (now(), 1)",
        "FLUSH",
        "CREATE MATERIALIZED VIEW mixed AS SELECT sum(n) FROM (SELECT n FROM s UNION ALL SELECT n FROM other) u",
        "CREATE MATERIALIZED VIEW ratio AS SELECT sum(100 / n) FROM s",
        "INSERT INTO other VALUES ('1970-01-01', 1000)",
        "FLUSH",
        "ALTER MATERIALIZED VIEW ratio SUSPEND",
        "DROP MATERIALIZED VIEW first",
        "TRUNCATE s",
        "INSERT INTO s VALUES (now(), 0)",
        "ALTER MATERIALIZED VIEW ratio RESUME",
        "FLUSH",
    ]:
        db.execute(sql)
    shown = [n for (n,) in db.execute("SELECT n FROM s ORDER BY n")]
    db.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM s")
    db.execute("UPDATE s SET n = 2 WHERE n = 0")
    got = (shown, db.execute("SELECT * FROM total").fetchone()[0])
if got != ([0], 2):
    print(f"BUG: expected ([0], 2) from the truncated table and its new view, got {got}")
    sys.exit(1)
print("HOLDS: no row from before the TRUNCATE is back")
