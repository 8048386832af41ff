"""During an upgrade, one node that is moved with `--accept-copy` suspends all sinks.

Promise: a node that returns with an old or copied folder catches up and harms nothing.
Trigger: as in one_moved_node_suspends_sinks_and_backups.py. All nodes run this build, but can still
go back.
Control: all three nodes are moved, so the sink must be suspended.
"""

import signal
import sys

from _change import CONTROL, ask, old_binary, restart_all, until, verdict
from _kafka import Kafka

from lab import Cluster, sh

with Kafka() as kafka, Cluster(old_binary("BINARY_0_4")) as cluster:
    kafka.topic("out")
    db, moved = cluster.connect(), [1, 2, 3] if CONTROL else [3]
    db.execute("ALTER SYSTEM SET finish_upgrade_after = '3 days'")
    db.execute("CREATE TABLE t (id int PRIMARY KEY)")
    db.execute("CREATE SINK s FROM t INTO " + kafka.options("out"))
    restart_all(cluster, sys.argv[1])
    cluster.kill(*moved, how=signal.SIGINT)
    assert CONTROL or until(lambda: ask(cluster.connect(), "FLUSH") == [])
    for n in moved:
        node = cluster.nodes[n]
        original, node.data = node.data, node.folder / "moved"
        sh("cp", "-a", original, node.data)
        node.flags.append("--accept-copy")
        cluster.start(n)
    cluster.wait_whole()
    db = cluster.connect(3)
    [(state,)] = ask(db, "FLUSH") + ask(db, "SELECT state FROM system.sinks")
verdict([f"the sink is {state}"] * ((state == "suspended") != CONTROL), f"the sink is {state}")
