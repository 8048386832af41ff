"""A late change to a view's expired row is dropped, also while a reader is filled again (V11).

Trigger: a view with a retention is replaced WITH (forget_expired), so its reader is filled with it,
which takes some seconds. Meanwhile a row of 1 kWh expires, and then gets a late reading of 100 kWh.
Expected: the reader has 1, or nothing. Got: 101, and it is not outdated.
Control: the late reading comes after the replacement.
"""

import sys
import threading
import time

from lab import Cluster

OPTIONS = "time_column = 'ts', retention = '3 s'"
QUERY = "SELECT ts, sum(kwh) AS kwh FROM {} GROUP BY 1"
# The archive adds nothing, and only makes the fill last.
PARTS = (
    "(SELECT ts, kwh FROM readings UNION ALL "
    "SELECT NULL::timestamptz, strpos(md5(repeat('x', size)), 'x') FROM archive) parts"
)
with Cluster(sys.argv[1]) as cluster, cluster.connect(1) as db, cluster.connect(2) as other:
    db.execute("CREATE TABLE readings (ts timestamptz, kwh int)")
    db.execute("CREATE TABLE archive (size int)")
    db.execute("INSERT INTO archive SELECT 200000 + g FROM generate_series(1, 90000) g")
    db.execute(f"CREATE MATERIALIZED VIEW used WITH ({OPTIONS}) AS {QUERY.format('readings')}")
    db.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(kwh) AS kwh FROM used")
    (now,) = db.execute("SELECT now() FROM total").fetchone()
    db.execute("INSERT INTO readings VALUES (%s, 1)", [now])
    db.execute("FLUSH")
    statement = f"CREATE OR REPLACE MATERIALIZED VIEW used WITH ({OPTIONS}, forget_expired) AS "
    replace = threading.Thread(target=other.execute, args=[statement + QUERY.format(PARTS)])
    replace.start()
    while db.execute("SELECT * FROM used WHERE ts IS NOT NULL").fetchall():
        time.sleep(0.1)
    if "--control" in sys.argv:
        replace.join()
    db.execute("INSERT INTO readings VALUES (%s, 100)", [now])
    db.execute("FLUSH")
    overlaps = replace.is_alive()
    replace.join()
    (got,) = db.execute("SELECT kwh FROM total").fetchone()
    listed = db.execute("SELECT name FROM system.views WHERE outdated IS NOT NULL").fetchall()
if got not in (0, 1):
    print(f"BUG: expected 1 kWh at most, got {got}; outdated: {listed}")
    sys.exit(1)
print(f"HOLDS: the late reading was dropped; it came during the fill: {overlaps}")
