"""One node that is moved with `--accept-copy` makes its running cluster take itself for a clone.

Promise: a node that returns with an old or copied folder catches up and harms nothing.
Trigger: node 3 is stopped, its folder is copied to another disk, and it starts with `--accept-
copy`.
Nodes 1 and 2 serve all along on their own folders, so nothing goes back.
Harm: every sink is suspended, and the next backup to the usual place is refused.
"""

import signal
import sys
import time

from _change import CONTROL, until, verdict
from _kafka import Kafka, replay

from lab import Cluster, sh

faults = []
with Kafka() as kafka, Cluster(sys.argv[1]) as cluster:
    kafka.topic("out")
    db, node, place = cluster.connect(), cluster.nodes[3], cluster.folder / "backups"
    db.execute("CREATE TABLE t (id int PRIMARY KEY)")
    db.execute("CREATE SINK s FROM t INTO " + kafka.options("out"))
    db.execute("INSERT INTO t VALUES (1)")
    assert until(lambda: len(replay(kafka.read("out"))) == 1, 40)
    assert cluster.command("backup", place).returncode == 0

    cluster.kill(3, how=signal.SIGINT)
    original, node.data = node.data, node.folder / "moved"
    sh("cp", "-a", original, node.data)
    node.flags += [] if CONTROL else ["--accept-copy"]
    cluster.start(3)
    cluster.wait_whole()
    time.sleep(2)

    db.execute("INSERT INTO t VALUES (2)")
    if not until(lambda: len(replay(kafka.read("out"))) == 2, 30):
        faults.append(f"the sink is {db.execute('SELECT state FROM system.sinks').fetchone()[0]}")
    if (backup := cluster.command("backup", place)).returncode:
        faults.append(backup.stderr.strip())
verdict(faults, "the sink and the backups go on")
