"""A clone that gets a new node while it is back on 0.3.0 can still become its original again.

Promise: accepted copies begin a history of their own, and their backups need a new destination
(docs/operations.md).
Trigger: while the clone is back on 0.3.0, node 1 starts on an empty disk. It is upgraded first, and
is the coordinator when the upgrade is finished.
Control: node 1 keeps its disk.

Known issue (Lost data): A clone that is accepted during an upgrade, goes back to 0.3.0 and gets an
empty disk for a node there [can delete its original's backups] with `backup --keep`. Give a clone a
destination of its own.
"""

import signal
import sys
import time
from pathlib import Path

from _change import CONTROL, ask, old_binary, restart_all, until, verdict

from lab import Cluster, sh


def restart(n: int) -> None:
    cluster.kill(n, how=signal.SIGTERM)
    cluster.start(n)
    cluster.wait_whole()


with Cluster(old := old_binary("BINARY_0_3")) as cluster:
    place, db = cluster.folder / "backups", cluster.connect()
    db.execute("ALTER SYSTEM SET finish_upgrade_after = '3 days'")
    db.execute("CREATE TABLE t AS SELECT 'real' AS kind")
    assert cluster.command("backup", place).returncode == 0
    cluster.kill(*cluster.nodes, how=signal.SIGINT)
    cluster.binary = new = str(Path(sys.argv[1]).resolve())
    for n, node in cluster.nodes.items():
        original, node.data = node.data, node.folder / "clone"
        sh("cp", "-a", original, node.data)
        node.flags.append("--accept-copy")
        cluster.start(n)
        node.flags.pop()
    cluster.wait_whole()
    cluster.connect().execute("DROP TABLE t")
    assert "not empty" in cluster.command("backup", place, "--keep", 1).stderr
    restart_all(cluster, old)
    cluster.kill(1)
    if not CONTROL:
        cluster.swap_disk(1)
    cluster.start(1)
    cluster.wait_whole()
    time.sleep(8)
    cluster.binary = new
    for n in cluster.nodes:
        restart(n)
    for turn in range(30):
        if (leader := cluster.coordinator()) == 1:
            break
        cluster.kill(leader, how=[signal.SIGTERM, signal.SIGKILL][turn % 2])
        time.sleep(3)
        cluster.start(leader)
        cluster.wait_whole()
    assert cluster.coordinator() == 1
    (db := cluster.connect()).execute("ALTER SYSTEM SET finish_upgrade_after = '1 second'")
    assert until(lambda: "upgrading" not in cluster.command("status").stdout)
    has_leapt = until(lambda: ask(db, "SELECT current_epoch() > 1e9") == [(True,)], 10)
    cluster.command("backup", place, "--keep", 1)
    is_gone = not (place / "manifest.json").exists()
verdict(
    ["the clone has deleted its original's only backup"] * is_gone
    + ["its epochs never leap"] * (not has_leapt),
    "the clone is refused, and has epochs of its own",
)
