"""A restore goes into a fresh cluster of any size. To add partitions "it needs every node to be
up" (docs/backup.md), so with a dead node it fails. REMOVE then retires that node, and the
restore can be run again.

Trigger: the backup has a view with history and more partitions than the new cluster, one of
whose four nodes is dead. The restore fails, the dead node is removed, and the restore is run
again. The control removes the node first.

Expected: the node leaves, the three others are ready, and the second restore succeeds.
Comes: the failed restore has placed new groups and founded them on too few nodes. They never
get a leader, so the node never leaves, /readyz stays 503 on every node, and each later restore
fails in the same way.
"""

import json
import sys
import time

from lab import Cluster

binary, is_control = sys.argv[1], "--control" in sys.argv

with (
    Cluster(binary, memory="256MiB", init=("--partitions", "24")) as source,
    Cluster(binary, nodes=4, memory="256MiB") as target,
):
    db, place = source.connect(), source.folder / "backup"
    db.execute(
        "CREATE TABLE readings (ts timestamptz) WITH (time_column = 'ts', retention = '1 day')"
    )
    db.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM readings")
    db.execute("INSERT INTO readings VALUES (now()), ('2000-01-01')")
    assert source.command("backup", place).returncode == 0
    source.kill(1, 2, 3)

    dead = target.node_id(4)
    target.kill(4)
    time.sleep(3)
    if not is_control:
        print(target.command("restore", place).stderr, end="")
    db, deadline = target.connect(), time.monotonic() + 90
    db.execute(f"ALTER SYSTEM REMOVE NODE {dead}")
    while (
        nodes := db.execute("SELECT count(*) FROM system.nodes").fetchone()[0]
    ) > 3 and time.monotonic() < deadline:
        time.sleep(1)
    done = target.command("restore", place)
    time.sleep(5)
    ready = sum(map(target.ready, (1, 2, 3)))
    print(done.stderr, json.loads(target.command("status", "--json").stdout)["problems"])

if (nodes, ready, done.returncode) != (3, 3, 0):
    print(
        f"BUG: expected 3 nodes, all ready, and exit 0; got {nodes} nodes after 90 s, {ready} ready, and exit {done.returncode}"
    )
    sys.exit(1)
print("HOLDS: the node left, and the restore succeeded")
