"""The sinks of a cluster that is moved during an upgrade cannot be resumed until that ends.

Promise: sinks work during an upgrade, and `ALTER SINK ... RESUME` makes one go on.
Trigger: a cluster of the previous release, with `finish_upgrade_after = '3 days'`, is copied and
started with this build and `--accept-copy`. The operator resumes the sink.
Harm: it sends nothing for those days. When the upgrade ends it is suspended, though it was resumed,
and the place of the backups that were taken since the move is refused.
"""

import signal
import sys
import time
from pathlib import Path

from _change import CONTROL, ask, old_binary, until, verdict
from _kafka import Kafka, replay

from lab import Cluster, sh

faults, STATE = [], "SELECT state, error FROM system.sinks"
with Kafka() as kafka, Cluster(old_binary("BINARY_0_4"), nodes=1) as cluster:
    kafka.topic("out")
    db, node, place = cluster.connect(), cluster.nodes[1], cluster.folder / "backups"
    db.execute("ALTER SYSTEM SET finish_upgrade_after = '3 days'")
    db.execute("CREATE TABLE t (id int PRIMARY KEY)")
    db.execute("CREATE SINK s FROM t INTO " + kafka.options("out"))
    db.execute("INSERT INTO t VALUES (1)")
    assert until(lambda: len(replay(kafka.read("out"))) == 1, 40)

    cluster.kill(1, how=signal.SIGINT)
    original, node.data = node.data, node.folder / "moved"
    sh(*(["mv"] if CONTROL else ["cp", "-a"]), original, node.data)
    node.flags.append("--accept-copy")
    cluster.binary = str(Path(sys.argv[1]).resolve())
    cluster.start(1)
    cluster.wait_whole()
    db = cluster.connect()
    db.execute("ALTER SINK s RESUME")
    db.execute("INSERT INTO t VALUES (2)")
    if not until(lambda: len(replay(kafka.read("out"))) == 2, 25):
        faults.append(f"the resumed sink sends nothing: {ask(db, STATE)}")
    assert cluster.command("backup", place).returncode == 0

    db.execute("ALTER SYSTEM SET finish_upgrade_after = '1 second'")
    assert until(lambda: "upgrading" not in cluster.command("status").stdout)
    time.sleep(3)
    if ask(db, STATE)[0][0] == "suspended":
        faults.append("the end of the upgrade suspends it")
    if cluster.command("backup", place).returncode:
        faults.append("the place of its own backup is refused")
verdict(faults, "the sink and the backups go on")
