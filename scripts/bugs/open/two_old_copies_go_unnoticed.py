"""A cluster that has lost saved writes waits, and says so.

Trigger: the folders of nodes 1 and 2 are copied while node 3 is written off. It comes back, and a
row is saved. All stop, nodes 1 and 2 start on their copies, and node 3 on an empty folder. In the
control only node 1 is put back.
Expected: the row, or an error.
Comes: no row, and no error.
"""

import sys
import time

import psycopg

from lab import Cluster

with Cluster(sys.argv[1], init=("--regions", "1", "--partitions", "1")) as cluster:
    db = cluster.connect(1)
    db.execute("CREATE TABLE r (i int)")
    cluster.kill(3)
    time.sleep(15)
    copies = {1: cluster.copy_disk(1)}
    if "--control" not in sys.argv:
        copies |= {2: cluster.copy_disk(2), 3: None}
    cluster.start(3)
    cluster.wait_whole()
    db.execute("INSERT INTO r VALUES (1); FLUSH")
    cluster.kill(1, 2, 3)
    for n in (1, 2, 3):
        if n in copies:
            cluster.swap_disk(n, copies[n])
        cluster.start(n)
    time.sleep(15)
    try:
        db = cluster.connect(1, options="-c statement_timeout=10000")
        got = db.execute("SELECT count(*) FROM r").fetchone()[0]
    except psycopg.Error as error:
        got = error.sqlstate

if got == 0:
    print("BUG: expected 1 row or an error, got 0")
    sys.exit(1)
print(f"HOLDS: {got}")
