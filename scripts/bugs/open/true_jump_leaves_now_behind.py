"""`now()` is the time that the nodes' clocks show.

Trigger: a table has a retention, and the only node's clock jumps ten minutes ahead, as it does
after its virtual machine was paused. In the control nothing has a retention.
Expected: `now()` follows.
Comes: it stays ten minutes behind, for an hour.
"""

import sys
import time

from lab import Cluster

OPTIONS = "" if "--control" in sys.argv else "WITH (time_column = 'ts', retention = '7 days')"

with Cluster(sys.argv[1], nodes=1, clocks=True) as cluster, cluster.connect() as db:
    db.execute(f"CREATE TABLE r (ts timestamptz) {OPTIONS}")
    cluster.set_clock(1, 600)
    time.sleep(10)
    db.execute("FLUSH")
    lag = time.time() + 600 - db.execute("SELECT now()").fetchone()[0].timestamp()

if lag > 300:
    print(f"BUG: now() is {lag:.0f} s behind")
    sys.exit(1)
print("HOLDS: now() has followed")
