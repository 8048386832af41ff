"""A late change to a view's expired row is dropped, also while a reader is being filled (V11).

Trigger: no fault and no bad row. A new reader divides by a count of a large stream, which is 0 until
the fill reaches its row. Long after the import, a row of 1 kWh expires and gets a late reading of 100.
Expected: the reader has 1, as its sibling does. Got: 101, and it is not outdated.
Control: the divisor is guarded with nullif.
"""

import sys
import threading
import time

from lab import Cluster

KEEP = "WITH (time_column = 'ts', retention = '60 s')"
# The hash only makes the fill last.
COUNT = "count(*) FILTER (WHERE n + strpos(md5(repeat('x', 2000) || n), 'x') = 0)"
DIVISOR = f"nullif({COUNT}, 0)" if "--control" in sys.argv else COUNT
QUERY = f"SELECT kwh / n FROM (SELECT sum(kwh) AS kwh FROM used) a, (SELECT {DIVISOR} AS n FROM archive) b"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db, cluster.connect() as other:
    db.execute("CREATE TABLE archive (n int)")
    # A fill reads the oldest write last.
    for first in range(0, 8_000_000, 10_000):
        db.execute(f"INSERT INTO archive SELECT * FROM generate_series({first}, {first + 9999})")
    db.execute("CREATE TABLE readings (ts timestamptz, kwh int)")
    db.execute(
        f"CREATE MATERIALIZED VIEW used {KEEP} AS SELECT ts, sum(kwh) AS kwh FROM readings GROUP BY 1"
    )
    db.execute("CREATE MATERIALIZED VIEW sibling AS SELECT sum(kwh) FROM used")
    when = time.time() - 57.5
    db.execute("INSERT INTO readings VALUES (to_timestamp(%s), 1)", [when])
    db.execute("FLUSH")
    create = threading.Thread(
        target=other.execute, args=[f"CREATE MATERIALIZED VIEW total AS {QUERY}"]
    )
    create.start()
    while db.execute("TABLE used").fetchall():
        time.sleep(0.1)
    db.execute("INSERT INTO readings VALUES (to_timestamp(%s), 100)", [when])
    db.execute("FLUSH")
    overlaps = create.is_alive()
    create.join()
    got, sibling = db.execute("SELECT * FROM total, sibling").fetchone()
    listed = db.execute("SELECT name FROM system.views WHERE outdated IS NOT NULL").fetchall()
if got != 1:
    print(f"BUG: expected 1 kWh, got {got:.0f}, and {sibling} in the sibling; outdated: {listed}")
    sys.exit(1)
print(f"HOLDS: the late reading was dropped; it came during the fill: {overlaps}")
