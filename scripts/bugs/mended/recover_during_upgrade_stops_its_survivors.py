"""During an upgrade, `recover` has its own survivors exit as given up, and then fails.

Harm: the cluster stays halted. The survivors' last message advises an empty folder, though they
have the only replicas of some regions.
Promise: after the loss of two nodes, `recover` goes on from the fullest surviving replicas.
Trigger: five nodes run this build, but can still go back. One replica of the meta group is down
for a while, and the other two are then lost. The remaining two nodes are restarted.
Control: the upgrade has finished.
Needs BINARY_0_4.
"""

import signal
import sys
import time

from _change import CONTROL, ask, old_binary, restart_all, until, verdict
from _upgrade import finish_upgrade

from lab import Cluster

INIT = ("--regions", "5", "--partitions", "3")
with Cluster(old_binary("BINARY_0_4"), nodes=5, init=INIT) as cluster:
    db = cluster.connect()
    db.execute("ALTER SYSTEM SET finish_upgrade_after = '3 days'")
    db.execute("CREATE TABLE t AS SELECT 1 AS id")
    finish_upgrade(cluster) if CONTROL else restart_all(cluster, sys.argv[1])
    nodes = sorted(cluster.nodes, key=cluster.node_id)
    behind, lost, others = nodes[0], nodes[1:3], nodes[3:]
    cluster.kill(behind)
    time.sleep(6)
    db = cluster.connect(others[0])
    for _ in range(10):
        assert until(lambda: ask(db, "FLUSH") == [])
    time.sleep(3)
    cluster.kill(*lost)
    time.sleep(3)
    cluster.kill(*others, how=signal.SIGTERM)
    for n in (behind, *others):
        cluster.start(n)
    time.sleep(4)
    done = cluster.command("recover", "--accept-data-loss", ask=[behind])
    time.sleep(3)
    faults = [f"survivor {n} has exited" for n in (behind, *others) if not cluster.alive(n)]
    if done.returncode:
        faults.append(" ".join(done.stderr.split()))
    elif (found := ask(cluster.connect(behind), "TABLE t")) != [(1,)]:
        faults.append(f"the table has {found}")
verdict(faults, "the survivors go on")
