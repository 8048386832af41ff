"""Two replicas on older copies of their disks lose saved writes in silence.

Trigger: the disks of nodes 1 and 2 are copied while node 3 is down. Node 3 comes back, and more
rows are saved. All stop, and nodes 1 and 2 start on their copies, 10 s before node 3, which has
every row. `--control` puts back only node 1.
Expected: all 200 rows, or a cluster that waits and says so.
Comes: 100 rows, and no error. `status` says only that node 3 is catching up, which it never
finishes.
"""

import sys
import time

import psycopg

from lab import Cluster

with Cluster(sys.argv[1], memory="256MiB", init=("--regions", "1", "--partitions", "1")) as cluster:
    db = cluster.connect(1)
    db.execute("CREATE TABLE r (i int)")
    cluster.kill(3)
    time.sleep(15)
    db.execute("INSERT INTO r SELECT generate_series(1, 100); FLUSH")
    copies = {n: cluster.copy_disk(n) for n in (1, 2)}
    cluster.start(3)
    cluster.wait_whole()
    time.sleep(3)
    db.execute("INSERT INTO r SELECT generate_series(101, 200); FLUSH")
    cluster.kill(1, 2, 3)
    for n in (1,) if "--control" in sys.argv else (1, 2):
        cluster.swap_disk(n, copies[n])
    cluster.start(1)
    cluster.start(2)
    time.sleep(10)
    cluster.start(3)
    time.sleep(15)
    try:
        got = (
            cluster.connect(1, options="-c statement_timeout=10000")
            .execute("SELECT count(*) FROM r")
            .fetchone()[0]
        )
    except psycopg.Error:
        got = "a cluster that waits"

if isinstance(got, int) and got != 200:
    print(f"BUG: expected 200 rows, got {got}")
    sys.exit(1)
print(f"HOLDS: {got}")
