"""A node on a copy of its folder from when the cluster had one node serves a second history.

Promise: a node with an old disk catches up before its votes count, and no reader sees an older
epoch after a newer.
Trigger: a cluster of one grows to three and takes more rows. Node 1 is then started on a copy
from before the growth. docs/replication.md warns against this, but the promise allows any
older copy.
Expected: node 1 shows both rows, and a write that it acknowledges is seen on node 2.
Comes: node 1 leads every group alone. It shows an old epoch, and acknowledges a write that the
others never get.
With --control the copy is taken after the growth.
"""

import json
import sys
import time

import psycopg

from lab import Cluster


def rows(n, *first):
    for _ in range(30):
        try:
            with cluster.connect(n) as db:
                for statement in (*first, "FLUSH"):
                    db.execute(statement)
                return [row[0] for row in db.execute("SELECT i FROM r ORDER BY i")]
        except psycopg.Error:
            time.sleep(1)
    return None


def is_grown():
    status = json.loads(cluster.command("status", "--json").stdout)
    return [node["replicas"] for node in status["nodes"]] == [3, 3, 3] and not status["problems"]


with Cluster(
    sys.argv[1], nodes=1, memory="256MiB", init=("--regions", "1", "--partitions", "1")
) as cluster:
    rows(1, "CREATE TABLE r (i int)", "INSERT INTO r VALUES (1)")
    copy = cluster.copy_disk(1)
    cluster.size = 3
    cluster.add(), cluster.add()
    while not is_grown():
        time.sleep(0.5)
    time.sleep(3)
    if "--control" in sys.argv:
        copy = cluster.copy_disk(1)
    rows(2, "INSERT INTO r VALUES (2)")
    cluster.kill(1)
    cluster.swap_disk(1, copy)
    time.sleep(7)
    cluster.split(1)
    cluster.start(1)
    time.sleep(3)
    write = "SET write_id = 'p:3'; INSERT INTO r VALUES (3)"
    alone = None
    try:
        with cluster.connect(1) as db:
            db.execute(write)
            alone = [row[0] for row in db.execute("SELECT i FROM r ORDER BY i")]
    except psycopg.Error:
        pass
    cluster.heal()
    time.sleep(5)
    seen = rows(2) if alone else rows(2, write)

if seen != [1, 2, 3] or alone not in (None, [1, 2, 3]):
    print(f"BUG: expected rows [1, 2, 3] everywhere, got {alone} on node 1 and {seen} on node 2")
    sys.exit(1)
print("HOLDS: there is one history")
