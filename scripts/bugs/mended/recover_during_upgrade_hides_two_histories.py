"""After a `recover` during an upgrade, later writes of the given-up nodes vanish with no sign.

Promise: a write is saved once it is acknowledged, and a cluster that has two histories stops and
says so.
Trigger: as in nodes_given_up_by_recover_confirm_writes.py. All nodes run this build, but can still
go back.
Right: they stop when they meet node 1, and `status` says why.
Control: the upgrade has finished.
"""

import sys
import time

import psycopg
from _change import CONTROL, old_binary, restart_all, until, verdict

from lab import Cluster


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


with Cluster(old_binary("BINARY_0_4")) as cluster:
    wait = "1 second" if CONTROL else "3 days"
    assert run(1, f"ALTER SYSTEM SET finish_upgrade_after = '{wait}'") == []
    restart_all(cluster, sys.argv[1])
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
    cluster.start(2)
    cluster.start(3)
    assert run(2, "INSERT INTO t VALUES (3)") == []
    time.sleep(3)
    cluster.start(1)
    has_stopped = until(lambda: not cluster.alive(2) and not cluster.alive(3))
    found, status = run(1, "SELECT id FROM t ORDER BY 1", 60), cluster.command("status").stdout
is_right = has_stopped and "two histories" in status and found == [(2,)]
fault = f"3 was confirmed, but node 1 has {found}, and status says {status.split(':')[0]}"
verdict([] if is_right else [fault], "the nodes that were given up have stopped")
