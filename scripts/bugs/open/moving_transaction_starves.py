"""A transaction whose tries go to different nodes can lose every conflict.

Promise: no writer starves.
Trigger: each try takes 6 s, and goes to the next of three nodes. A rival updates its row during
every try.
Right: one of 8 tries commits.
Cause: each node counts losses for itself, and expects the next try within 10 s.
Control: all tries have one connection.

Known issue (Stalls and full disks): A transaction whose tries go to different nodes, or a pooled
`REPEATABLE READ` one that first reads other tables, [can starve].
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _change import CONTROL, ask, verdict

from lab import Cluster

UPDATE = "UPDATE t SET n = n + 1"
with Cluster(sys.argv[1], nodes=3) as cluster, ThreadPoolExecutor() as threads:
    rival, db = cluster.connect(), cluster.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
    for n in range(8):
        db = db if CONTROL else cluster.connect(1 + n % 3)
        db.execute(f"BEGIN; {UPDATE}")
        write = threads.submit(ask, rival, UPDATE)
        time.sleep(6)
        error = ask(db, "COMMIT")
        write.result()
        if not error:
            break
verdict([f"all 8 tries lost: {error}"] * bool(error), "a try has committed")
