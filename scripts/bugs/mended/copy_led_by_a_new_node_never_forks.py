"""A copy never forks if its upgrade ends under a meta leader that joined it later.

Promise: during an upgrade, a copy's epochs leap when that is finished (docs/operations.md).
Trigger: folders are put back with --accept-copy during an upgrade. The disks are then replaced one
by one, so whichever node leads at the end of the upgrade has begun on an empty folder.
Control: the nodes are restarted once more before the upgrade is finished.
Needs BINARY_0_4.
"""

import sys
import time

from _change import CONTROL, ask, copy_stopped, go_back, old_binary, restart_all, until, verdict

from lab import Cluster

with Cluster(old_binary("BINARY_0_4")) as cluster:
    cluster.connect().execute("ALTER SYSTEM SET finish_upgrade_after = '3 days'")
    copies = copy_stopped(cluster)
    restart_all(cluster, sys.argv[1])
    cluster.kill(*cluster.nodes)
    go_back(cluster, copies)
    for n in cluster.nodes:
        cluster.kill(n)
        cluster.swap_disk(n)
        cluster.start(n)
        cluster.wait_whole()
        time.sleep(8)
    if CONTROL:
        restart_all(cluster, sys.argv[1])
    db = cluster.connect()
    db.execute("ALTER SYSTEM SET finish_upgrade_after = '1 second'")
    assert until(lambda: "upgrading" not in cluster.command("status").stdout, 90)
    has_leapt = until(lambda: ask(db, "SELECT current_epoch() > 1e9") == [(True,)], 45)
verdict(["the copy has not forked"] * (not has_leapt), "it forks")
