""" "A node that starts at a known address is that node, whatever its folder holds"
(docs/operations.md), and if `identity` is lost or damaged "the node asks its seeds"
(docs/format.md). A query is right, or an error.

Trigger: two slips. A cluster is founded anew at the same addresses. Node 3 is later started on
its folder from the earlier cluster, and since it does not join, the operator deletes that
folder's `identity`. The control empties the folder.

Expected: the node refuses the folder or discards it, and a query gives the 96 rows that were
written.
Comes: the log names only the node and not the cluster, so the old replicas pass for this
cluster's. Queries on node 3 give the other cluster's rows in place of saved ones.
"""

import shutil
import sys
import time

import psycopg

from lab import Cluster

binary, is_control = sys.argv[1], "--control" in sys.argv


def fill(cluster, label, rows):
    db = cluster.connect()
    db.execute("CREATE TABLE readings (label text)")
    for n in range(rows):
        db.execute(f"SET write_id = 'meter{n % 24}:{n}'")
        db.execute(f"INSERT INTO readings VALUES ('{label}')")
    db.execute("FLUSH")
    time.sleep(1)


with Cluster(binary, memory="256MiB") as cluster:
    fill(cluster, "other", 48)
    cluster.kill(1, 2, 3)
    earlier = shutil.copytree(cluster.nodes[3].data, cluster.folder / "earlier")
    (earlier / "identity").unlink()
    for n in cluster.nodes:
        cluster.swap_disk(n)
        cluster.start(n)
    assert cluster.command("init", "--nodes", "3").returncode == 0
    cluster.wait_whole()
    fill(cluster, "own", 96)

    cluster.kill(3)
    cluster.swap_disk(3, None if is_control else earlier)
    cluster.start(3)
    time.sleep(10)
    try:
        db = cluster.connect(3)
        db.execute("SET statement_timeout = '20s'")
        got = dict(db.execute("SELECT label, count(*) FROM readings GROUP BY 1").fetchall())
    except psycopg.Error:
        got = None

if got not in (None, {"own": 96}):
    print(f"BUG: expected {{'own': 96}} or an error, got {got}")
    sys.exit(1)
print(f"HOLDS: {got or 'an error'}")
