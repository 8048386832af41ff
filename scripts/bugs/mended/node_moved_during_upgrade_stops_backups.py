"""One node that is moved to another disk during an upgrade stops the cluster's backups.

Harm: a backup that asks this node first is refused its destination. If the node coordinates when
the upgrade is finished, the whole cluster forks: subscribers start again, and every later backup
is refused.
Promise: a copy that joins a cluster which has not gone back only gives up the cold store.
Control: the node is moved after the upgrade is finished.
"""

import signal
import sys
import time

from _change import CONTROL, go_back, old_binary, restart_all, until, verdict
from _keep import run, tool

from lab import Cluster, sh


def finish() -> None:
    with cluster.connect() as db:
        run(db, "ALTER SYSTEM SET finish_upgrade_after = '1 second'")
    assert until(lambda: "upgrading" not in cluster.command("status").stdout)
    time.sleep(3)


def is_refused(node: int) -> bool:
    return (
        tool(cluster, "backup", cluster.folder / "backups", must=False, ask=[node]).returncode != 0
    )


with Cluster(old_binary("BINARY_0_4")) as cluster:
    with cluster.connect() as db:
        run(db, "ALTER SYSTEM SET finish_upgrade_after = '3 days'", "CREATE TABLE t (n int)")
    restart_all(cluster, sys.argv[1])
    if CONTROL:
        finish()
    assert not is_refused(1)
    cluster.kill(1, how=signal.SIGTERM)
    sh("cp", "-a", cluster.nodes[1].data, cluster.folder / "moved")
    go_back(cluster, {1: cluster.folder / "moved"})
    faults = ["the moved node refuses the backups' destination"] if is_refused(1) else []
    for _ in range(8):
        if (other := cluster.coordinator()) == 1:
            break
        cluster.kill(other, how=signal.SIGTERM)
        cluster.start(other)
        cluster.wait_whole()
    finish()
    faults += ["after the upgrade, so do the others"] if is_refused(2) else []
verdict(faults, "the backups go on")
