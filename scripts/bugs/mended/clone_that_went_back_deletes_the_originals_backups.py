"""A clone that rehearses an upgrade, with the way back, becomes its original again.

Promise: accepted copies begin a history of their own, their backups need a new destination, and
during an upgrade the leap comes when that is finished (docs/operations.md).
Trigger: the copy is accepted by this build, restarts once with 0.4.0, and then finishes the upgrade.
Control: it does not go back.
"""

import signal
import sys
from pathlib import Path

from _change import CONTROL, ask, old_binary, restart_all, until, verdict

from lab import Cluster, sh

with Cluster(old := old_binary("BINARY_0_4")) as cluster:
    place, db = cluster.folder / "backups", cluster.connect()
    db.execute("ALTER SYSTEM SET finish_upgrade_after = '3 days'")
    db.execute("CREATE TABLE t AS SELECT 'real' AS kind")
    assert cluster.command("backup", place).returncode == 0
    cluster.kill(*cluster.nodes, how=signal.SIGINT)
    cluster.binary = str(Path(sys.argv[1]).resolve())
    for n, node in cluster.nodes.items():
        original, node.data = node.data, node.folder / "clone"
        sh("cp", "-a", original, node.data)
        node.flags.append("--accept-copy")
        cluster.start(n)
        node.flags.pop()
    cluster.wait_whole()
    cluster.connect().execute("DROP TABLE t")
    assert "not empty" in cluster.command("backup", place, "--keep", 1).stderr
    for binary in [sys.argv[1] if CONTROL else old, sys.argv[1]]:
        restart_all(cluster, binary)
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
