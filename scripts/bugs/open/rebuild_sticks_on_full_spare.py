"""A dead node's replicas are rebuilt on a spare after `replace_after`.

Trigger: five nodes. The disk of node 4 is full, and node 3 dies. Node 5 has room. `--control`
leaves the disk empty.
Expected: within a minute region 0, which was on nodes 1 to 3, has three caught-up replicas
again.
Comes: the full node is chosen, and the region stays at two.
"""

import os
import sys
import time

from lab import Cluster, sh

with Cluster(
    sys.argv[1], nodes=5, memory="256MiB", disk="600M", init=("--regions", "5", "--partitions", "5")
) as cluster:
    db, folder = cluster.connect(1), cluster.nodes[4].folder
    db.execute("ALTER SYSTEM SET replace_after = '3s'")
    db.execute("CREATE TABLE r (t text)")
    for producer in range(15):
        db.execute(
            f"SET write_id = '{producer}:1'; INSERT INTO r SELECT md5(random()::text) FROM generate_series(1, 100000)"
        )
    db.execute("FLUSH")
    time.sleep(2)
    if "--control" not in sys.argv:
        room = os.statvfs(folder)
        sh("fallocate", "--length", room.f_bavail * room.f_frsize - 1_000_000, folder / "junk")
    cluster.kill(3)
    time.sleep(10)
    deadline = time.monotonic() + 60
    while (got := db.execute("SELECT * FROM system.regions WHERE region_id = 0").fetchone())[
        3
    ] < 3 and time.monotonic() < deadline:
        time.sleep(1)

if got[3] < 3:
    print(f"BUG: expected 3 caught-up replicas of region 0, got {got[3]}, on nodes {got[4]}")
    sys.exit(1)
print(f"HOLDS: region 0 is on nodes {got[4]}")
