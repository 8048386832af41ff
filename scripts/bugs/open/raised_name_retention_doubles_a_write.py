"""Raising `write_id_retention` does not keep the names that are already saved, so a resend is
saved twice.

Promise: names last for `write_id_retention`, and the cluster's settings change at once.
Trigger: a named write is saved under a retention of 10 s (an hour by default). The operator at
once raises it to a day, as one would when a producer is down and will resend. The write is sent
again 20 s later.
Expected: it is a repeat, and the table has its row once.
Comes: twice. A name keeps the retention that its gateway knew when it was written.
With --control the retention is raised before the write.
"""

import sys
import time

from lab import Cluster

RAISE = "ALTER SYSTEM SET write_id_retention = '1 day'"
WRITE = "SET write_id = 'meter:1'; INSERT INTO r VALUES (1)"

with Cluster(sys.argv[1], memory="256MiB") as cluster:
    db = cluster.connect(1)
    db.execute("CREATE TABLE r (i int)")
    db.execute(RAISE if "--control" in sys.argv else "ALTER SYSTEM SET write_id_retention = '10s'")
    time.sleep(2)
    db.execute(WRITE)
    db.execute(RAISE)
    time.sleep(20)
    db.execute(WRITE)
    rows = db.execute("SELECT count(*) FROM r").fetchone()[0]
    retention = db.execute("SHOW write_id_retention").fetchone()[0]

if rows != 1:
    print(
        f"BUG: expected 1 row after a resend 20 s later, with a retention of {retention}, got {rows}"
    )
    sys.exit(1)
print("HOLDS: the resend was a repeat")
