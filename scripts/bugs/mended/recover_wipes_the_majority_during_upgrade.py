"""Until an upgrade is finished, `recover` gives up sound nodes that answer it, and their writes.

Promise: it first calls every node itself, and refuses to give up one that answers it but is cut off
from the others (docs/troubleshooting.md). What needs the new format gets 55000 (docs/upgrading.md).
Trigger: all nodes and the command are of this release, which is being tried for three days. One
node is cut off, and `recover` is given all three addresses.
Right: the command refuses, and no confirmed row is lost.
Control: the upgrade is finished.
Needs BINARY_0_4.
"""

import os
import sys
import time

from _change import restart_all
from _keep import CONTROL, ask, run, tool, until, verdict
from _upgrade import finish_upgrade

from lab import Cluster


def insert(key: int) -> bool:
    with cluster.connect(2) as db:
        run(db, "SET statement_timeout = '5s'")
        return not ask(db, f"INSERT INTO meters VALUES ({key})")


with Cluster(os.environ["BINARY_0_4"], init=("--regions", "3", "--partitions", "3")) as cluster:
    run(
        cluster.connect(),
        "ALTER SYSTEM SET finish_upgrade_after = '3 days'",
        "CREATE TABLE meters (id int PRIMARY KEY)",
        "INSERT INTO meters VALUES (1)",
    )
    finish_upgrade(cluster) if CONTROL else restart_all(cluster, sys.argv[1])
    time.sleep(2)
    cluster.split(1)
    time.sleep(4)
    until(lambda: insert(2))
    tool(cluster, "recover", "--accept-data-loss", must=False)
    until(lambda: insert(3))
    cluster.heal()
    time.sleep(15)
    found = ask(cluster.connect(2), "SELECT id FROM meters ORDER BY id")
verdict(found != "1, 2, 3" and f"1, 2 and 3 were confirmed, but the table has {found}", found)
