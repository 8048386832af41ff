"""A node on an old copy of its folder catches up before it answers.

Trigger: a cluster of one grows to three. Node 1 is then started on a copy from before that, with
its first flags, while it is cut off. In the control its `--join` names the other nodes.
Expected: it refuses a write, or the others get it.
Comes: it acknowledges a write that the others never get.
"""

import sys
import time

import psycopg

from lab import Cluster

with Cluster(sys.argv[1], nodes=1, init=("--regions", "1", "--partitions", "1")) as cluster:
    cluster.connect().execute("CREATE TABLE r (i int)")
    copy = cluster.copy_disk(1)
    cluster.add(), cluster.add()
    while cluster.connect().execute("SELECT count(*) FROM system.nodes").fetchone() != (3,):
        time.sleep(0.5)
    cluster.wait_whole()
    cluster.kill(1)
    cluster.swap_disk(1, copy)
    cluster.split(1)
    cluster.size = 3 if "--control" in sys.argv else 1
    cluster.start(1)
    time.sleep(10)
    try:
        cluster.connect(1).execute("INSERT INTO r VALUES (1)")
        expected = 1
    except psycopg.Error:
        expected = 0
    cluster.heal()
    time.sleep(10)
    db = cluster.connect(2)
    db.execute("FLUSH")
    (got,) = db.execute("SELECT count(*) FROM r").fetchone()

if got != expected:
    print(f"BUG: expected {expected} row, got {got}")
    sys.exit(1)
print("HOLDS: there is one history")
