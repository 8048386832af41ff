"""A subscriber that resumes after a restore gets no error, and its copy of the view is wrong for good.

Promise: the rows up to an epoch's closing row add up to exactly the view at that epoch, and a
subscription that cannot go on ends with an error.
Trigger: a cluster is lost, and a backup is restored at the same address. A subscriber resumes after the
last epoch that it had, once the new cluster has counted that far. Before then it gets 22023.
Right: an error, so that it starts again, as the manual says of a restore.
Control: the node is only restarted.
"""

import sys
import time
from collections import Counter

import psycopg

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster:
    place, copy = cluster.folder / "backup", Counter()

    def insert(value: int) -> int:
        with cluster.connect() as db:
            db.execute(f"INSERT INTO meters VALUES ({value})")
            return db.execute("SELECT current_epoch()").fetchone()[0]

    def follow(after: str, through: int) -> int:
        db = cluster.connect()
        try:
            db.pgconn.send_query(f"COPY (SUBSCRIBE meters {after}) TO STDOUT (FORMAT csv)".encode())
            if db.pgconn.get_result().status != psycopg.pq.ExecStatus.COPY_OUT:
                return 0
            while (line := db.pgconn.get_copy_data(0))[0] > 0:
                epoch, diff, value = bytes(line[1]).decode().strip().split(",")
                if int(diff):
                    copy[int(value)] += int(diff)
                elif int(epoch) >= through:
                    return int(epoch)
            return 0
        finally:
            db.close()

    with cluster.connect() as db:
        db.execute("CREATE TABLE meters (id int PRIMARY KEY)")
    for _ in range(30):
        insert(1)
    assert cluster.command("backup", place).returncode == 0
    last = follow("", insert(2))
    assert last and copy == {1: 1, 2: 1}
    cluster.kill(1)
    if "--control" in sys.argv:
        cluster.start(1)
        cluster.wait_whole()
    else:
        cluster.swap_disk(1)
        cluster.start(1)
        assert any(
            cluster.command("init", "--nodes=1").returncode == 0 or time.sleep(0.3)
            for _ in range(100)
        )
        cluster.wait_whole()
        assert cluster.command("restore", place).returncode == 0
    while insert(3) <= last:
        pass
    has_resumed = follow(f"AFTER EPOCH {last}", insert(4))
    with cluster.connect() as db:
        table = Counter(row[0] for row in db.execute("SELECT id FROM meters"))
if has_resumed and copy != table:
    print(
        f"BUG: the subscriber got no error and has {sorted(+copy)}, but the table has {sorted(table)}"
    )
    sys.exit(1)
print(
    "HOLDS: the subscriber has the table's rows"
    if has_resumed
    else "HOLDS: the subscriber must start again"
)
