"""No clock's mistake loses a row.

Trigger: the only node is restarted with its clock 30 days ahead, and then with the right time. In
the control its clock is right throughout.
Expected: the row of a stream with a retention of 7 days is still there.
Comes: it has expired for good.
"""

import sys

from lab import Cluster

with Cluster(sys.argv[1], nodes=1, clocks=True) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE r (ts timestamptz) WITH (time_column = 'ts', retention = '7 days')")
    db.execute("INSERT INTO r VALUES (now())")
    for days in (0 if "--control" in sys.argv else 30, 0):
        cluster.kill(1)
        cluster.set_clock(1, days * 86400)
        cluster.start(1)
        cluster.wait_whole()
        db = cluster.connect()
        db.execute("FLUSH")
    (got,) = db.execute("SELECT count(*) FROM r").fetchone()

if got != 1:
    print(f"BUG: expected 1 row, got {got}")
    sys.exit(1)
print("HOLDS: the row is there")
