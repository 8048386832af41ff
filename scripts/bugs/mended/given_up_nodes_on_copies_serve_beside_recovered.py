"""Given-up nodes that return on copied disks go on confirming writes beside the recovered cluster.

Promise: all nodes give one answer, and a cluster that has two histories stops.
Trigger: `recover` goes on with node 1. While that is down, the folders of nodes 2 and 3 are copied
off their
old disks and started with `--accept-copy`. Node 1 starts again, and the network is whole.
Harm: all three pass /readyz and confirm writes, into two different tables. One side's will be lost.
"""

import sys
import time

import psycopg
from _change import CONTROL, until, verdict

from lab import Cluster, sh


def run(n: int, sql: str, seconds: float = 20) -> list | None:
    """The rows, or None if it keeps failing."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        try:
            with cluster.connect(n, options="-c statement_timeout=5s") as db:
                cursor = db.execute(sql)
                return cursor.fetchall() if cursor.description else []
        except psycopg.Error:
            time.sleep(0.05)
    return None


with Cluster(sys.argv[1]) as cluster:
    assert run(1, "CREATE TABLE t (id int PRIMARY KEY)") == []
    time.sleep(3)
    cluster.kill(1)
    time.sleep(10)
    assert run(2, "INSERT INTO t VALUES (1)") == []
    cluster.kill(2, 3)
    cluster.start(1)
    time.sleep(3)
    cluster.command("recover", "--accept-data-loss").check_returncode()
    assert run(1, "ALTER TABLE t ACCEPT") == run(1, "INSERT INTO t VALUES (2)") == []
    cluster.kill(1)
    for n in (2, 3):
        if not CONTROL:
            node = cluster.nodes[n]
            original, node.data = node.data, node.folder / "rescued"
            sh("cp", "-a", original, node.data)
            node.flags.append("--accept-copy")
        cluster.start(n)
    assert run(2, "INSERT INTO t VALUES (3)") == []
    time.sleep(3)
    cluster.start(1)
    until(lambda: not cluster.alive(2) and not cluster.alive(3), 15)
    ready = [n for n in cluster.nodes if cluster.ready(n)]
    wrote = [n for n in ready if run(n, f"INSERT INTO t VALUES ({10 * n})", 5) == []]
    time.sleep(2)
    found = {n: str(run(n, "SELECT id FROM t ORDER BY 1")) for n in wrote}
fault = f"nodes {wrote} are ready and confirm writes, and have {found}"
verdict([fault] * (len(set(found.values())) > 1), "only one history serves")
