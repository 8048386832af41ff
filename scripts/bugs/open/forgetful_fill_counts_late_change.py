"""A late change to a view's expired row is dropped, also while a reader is filled again (V11).

Trigger: a reader of a view with a retention is replaced WITH (forget_expired), which takes some
seconds. Meanwhile a row of 1 kWh expires, and then gets a late reading of 100 kWh.
Expected: the reader has 1, as its sibling does, or nothing. Got: 101, and it is not outdated.
Control: the late reading comes after the replacement.
"""

import sys
import threading
import time

from lab import Cluster

RETENTION = 3
# The archive adds nothing, and only makes the fill last.
QUERY = (
    "SELECT sum(kwh) AS kwh FROM (SELECT kwh FROM used UNION ALL "
    "SELECT strpos(md5(repeat('{}', size)), 'x') FROM archive) parts"
)
with Cluster(sys.argv[1]) as cluster, cluster.connect(1) as db, cluster.connect(2) as other:
    db.execute("CREATE TABLE readings (ts timestamptz, kwh int)")
    db.execute("CREATE TABLE archive (size int)")
    db.execute("INSERT INTO archive SELECT 200000 + g FROM generate_series(1, 90000) g")
    db.execute(
        f"CREATE MATERIALIZED VIEW used WITH (time_column = 'ts', retention = '{RETENTION} s') AS "
        "SELECT ts, sum(kwh) AS kwh FROM readings GROUP BY 1"
    )
    for reader in ("total", "sibling"):
        db.execute(f"CREATE MATERIALIZED VIEW {reader} AS SELECT sum(kwh) AS kwh FROM used")
    (now,) = db.execute("SELECT now() FROM total").fetchone()
    db.execute("INSERT INTO readings VALUES (%s, 1)", [now])
    db.execute("FLUSH")
    statement = "CREATE OR REPLACE MATERIALIZED VIEW total WITH (forget_expired) AS "
    replace = threading.Thread(target=other.execute, args=[statement + QUERY.format("x")])
    replace.start()
    while db.execute("SELECT * FROM used").fetchall():
        time.sleep(0.1)
    if "--control" in sys.argv:
        replace.join()
    db.execute("INSERT INTO readings VALUES (%s, 100)", [now])
    db.execute("FLUSH")
    overlaps = replace.is_alive()
    replace.join()
    got = db.execute("SELECT total.kwh, sibling.kwh FROM total, sibling").fetchone()
    listed = db.execute("SELECT name FROM system.views WHERE outdated IS NOT NULL").fetchall()
if got[0] not in (0, 1):
    print(
        f"BUG: expected 1 kWh at most, got {got[0]}, and {got[1]} in the sibling; outdated: {listed}"
    )
    sys.exit(1)
print(f"HOLDS: the late reading was dropped; it came during the fill: {overlaps}")
