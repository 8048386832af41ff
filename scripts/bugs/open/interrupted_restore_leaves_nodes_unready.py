"""Nodes that restart during a restore become ready again.

Trigger: all nodes are killed just as a restore adds partitions, which is a race.
In the control they are killed after it.
Expected: every node passes /readyz.
Comes: none does, until the restore is run again.
"""

import subprocess
import sys

from lab import Cluster

with (
    Cluster(sys.argv[1], nodes=1, init=("--partitions", 16)) as source,
    Cluster(sys.argv[1]) as cluster,
):
    db = source.connect()
    db.execute("CREATE TABLE t (ts timestamptz) WITH (time_column = 'ts', retention = '1 day')")
    db.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t")
    db.execute("INSERT INTO t VALUES (now())")
    source.command("backup", source.folder / "backup").check_returncode()
    argv = [cluster.binary, "restore", source.folder / "backup"]
    argv += ["--connect", f"{cluster.nodes[1].host}:7433"]
    identity = cluster.nodes[1].data / "identity"  # It has the topology.
    before, draft = identity.read_bytes(), identity.with_suffix(".draft")
    restore = subprocess.Popen([*argv, "--secret-file", cluster.folder / "secret"])
    if "--control" in sys.argv:
        restore.wait()
    while restore.poll() is None and identity.read_bytes() == before and not draft.exists():
        pass
    cluster.kill(1, 2, 3)
    restore.kill()
    restore.wait()
    for n in cluster.nodes:
        cluster.start(n)
    try:
        cluster.wait_whole(10)
    except TimeoutError as error:
        print(f"BUG: {error}: {cluster.command('status').stdout.splitlines()[-1]}")
        sys.exit(1)
print("HOLDS: every node is ready")
