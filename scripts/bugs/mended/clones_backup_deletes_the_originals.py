"""A clone's backup is taken for its original's, so --keep deletes the original's backups.

Promise: a destination must be empty or have backups of the same cluster, and a backup has every write
that was saved before it.
Trigger: a cluster is cloned by copying its folders, as the manual says. The original takes more rows, and
is backed up. The clone has its table emptied, and runs the same nightly `backup --keep 1`.
Right: the clone is refused there but not in a new place, and the original's backup can still be restored.
Control: the second cluster was founded by itself.
"""

import shutil
import signal
import sys
import time

from lab import Cluster, sh

with Cluster(sys.argv[1], nodes=1) as cluster:
    node, place = cluster.nodes[1], cluster.folder / "nightly"

    def run(statement: str) -> list:
        with cluster.connect() as db:
            cursor = db.execute(statement)
            return [row[0] for row in cursor] if cursor.description else []

    def found_anew() -> None:
        node.data = node.folder / "new"
        shutil.rmtree(node.data, ignore_errors=True)
        cluster.start(1)
        assert any(
            cluster.command("init", "--nodes=1").returncode == 0 or time.sleep(0.3)
            for _ in range(100)
        )
        cluster.wait_whole()

    run("CREATE TABLE readings (id int); INSERT INTO readings VALUES (1)")
    cluster.kill(1, how=signal.SIGTERM)
    sh("cp", "-a", node.data, node.folder / "clone")
    cluster.start(1)
    cluster.wait_whole()
    run("INSERT INTO readings VALUES (2)")
    assert cluster.command("backup", place, "--keep", 1).returncode == 0
    cluster.kill(1, how=signal.SIGTERM)

    if "--control" in sys.argv:
        found_anew()
        run("CREATE TABLE readings (id int)")
    else:
        node.data = node.folder / "clone"
        node.flags.append("--accept-copy")
        cluster.start(1)
        node.flags.pop()
        cluster.wait_whole()
    run("TRUNCATE readings")
    second = cluster.command("backup", place, "--keep", 1)
    assert "another cluster" in second.stderr, second.stderr
    for _ in range(2):
        cluster.command("backup", cluster.folder / "own", "--keep", 1).check_returncode()
    cluster.kill(1)

    found_anew()
    done = cluster.command("restore", place, "--number", 1)
    found = done.stderr.strip() if done.returncode else run("SELECT id FROM readings ORDER BY id")
if found != [1, 2]:
    print(
        f"BUG: the clone's backup exits {second.returncode}, and restoring the original's gives: {found}"
    )
    sys.exit(1)
print("HOLDS: the original's backup is whole")
