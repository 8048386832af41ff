"""After the newest manifest is damaged, no backup can be taken to that place, not even with --full.

Promise: "after --check has found damage, take one with --full"; --list.
Trigger: one changed byte in the manifest of the newest of two backups.
Right: `backup --full` succeeds, and `restore --check` then passes.
Control: the changed byte is in a Parquet file of that backup.
"""

import sys

from _keep import CONTROL, run, tool, verdict

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster:
    db, place = cluster.connect(), cluster.folder / "place"
    run(db, "CREATE TABLE t (id int)")
    for n in (1, 2):
        run(db, f"INSERT INTO t VALUES ({n})")
        tool(cluster, "backup", place)
    file = next(
        place.glob("backup-0002-*/" + ("tables/*/*.parquet" if CONTROL else "manifest.json"))
    )
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 1
    file.write_bytes(data)
    assert tool(cluster, "restore", place, "--check", must=False).returncode
    tool(cluster, "restore", place, "--list", must=False)
    done = tool(cluster, "backup", place, "--full", must=False)
    checked = tool(cluster, "restore", place, "--check", must=False)
bug = (
    (done.returncode or checked.returncode)
    and f"expected a sound new backup; --full exited {done.returncode} and --check {checked.returncode}, over the earlier manifest"
)
verdict(bug, "--full gave a sound backup")
