"""A backup can be restored into a cluster that has no tables.

Trigger: the empty cluster has lost two of its three nodes, and been through `recover`.
In the control it has not.
Expected: the backup's row.
Comes: `restore` is refused.
"""

import sys

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as source, Cluster(sys.argv[1]) as cluster:
    source.connect().execute("CREATE TABLE t (n int); INSERT INTO t VALUES (1)")
    source.command("backup", source.folder / "backup").check_returncode()
    if "--control" not in sys.argv:
        cluster.kill(2, 3)
        cluster.command("recover", "--accept-data-loss").check_returncode()
    done = cluster.command("restore", source.folder / "backup")
    if done.returncode:
        print(f"BUG: expected a restore, got {done.stderr.splitlines()[-1]}")
        sys.exit(1)
    assert cluster.connect().execute("TABLE t").fetchall() == [(1,)]
print("HOLDS: the backup is restored")
