"""`status` names only problems that there are.

Trigger: a segment of a stream's only copy is damaged, a read finds that, and the stream is dropped.
In the control nothing is damaged.
Expected: `status` soon names no damage.
Comes: it says "damaged" for all of `epoch_history`.
"""

import sys
import time

from cases import answer
from lab import Cluster

with Cluster(sys.argv[1], nodes=1, init=("--regions", 1)) as cluster, cluster.connect() as db:
    db.execute("ALTER SYSTEM SET epoch_history = '30min'")
    db.execute("CREATE TABLE t (n int)")
    db.execute("INSERT INTO t SELECT * FROM generate_series(1, 2500000)")
    while not (segments := list(cluster.nodes[1].data.rglob("*.parquet"))):
        time.sleep(0.5)
    time.sleep(3)
    if "--control" not in sys.argv:
        with open(segments[0], "r+b") as segment:
            segment.seek(100)
            segment.write(b"x" * 50)
    print(answer(db, "SELECT sum(n % 7) FROM t"))
    db.execute("DROP TABLE t")
    time.sleep(8)
    status = cluster.command("status").stdout

assert status
if "damaged" in status:
    print("BUG: status names the damage of a stream that is dropped")
    sys.exit(1)
print("HOLDS: status names no damage")
