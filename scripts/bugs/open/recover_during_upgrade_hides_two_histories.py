"""After a `recover` during an upgrade, later writes of the given-up nodes vanish with no sign.

Promise: a write is saved once it is acknowledged, and a cluster that has two histories stops and
says so.
Trigger: as in nodes_given_up_by_recover_confirm_writes.py. All nodes run this build, but can still
go back.
Cause: no fork is made, or told to the nodes, before format 5 (meta/src/recovering.rs).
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


with Cluster(old_binary("BINARY_0_3")) as cluster:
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
    has_stopped = until(lambda: not cluster.alive(2) and not cluster.alive(3), 15)
    found = [run(n, "SELECT id FROM t ORDER BY 1") for n in cluster.nodes if cluster.alive(n)]
    status = cluster.command("status").stdout
is_right = has_stopped or "histories" in status or all((3,) in (it or []) for it in found)
fault = f"3 was confirmed, but the nodes have {found}, and status says {status.split(':')[0]}"
verdict([] if is_right else [fault], "no confirmed write has vanished unnoticed")
