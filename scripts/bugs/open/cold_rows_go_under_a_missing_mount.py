"""A node whose cold store is not mounted moves rows to its own disk, and all replicas let them go.

Promise: no saved write is lost with one node's disk, and a store is used only if all nodes share it.
Trigger: `cold_store` is first set before the share is mounted, and is rightly refused. It is mounted,
and set again. Later that node starts without the mount while rows go cold, and then its machine is replaced.
Right: the table has all its rows.
Control: there was no refused try.
Cause: the refused statement leaves its marker under the mount point (crates/node/src/cold/mod.rs:100),
and an upload asks only whether some marker exists (crates/node/src/cold/tending.rs:235).
"""

import shutil
import signal
import sys
import time

import psycopg

from lab import Cluster

with Cluster(sys.argv[1], init=("--regions", "6", "--partitions", "3")) as cluster:
    point, share = cluster.folder / "mnt", cluster.folder / "share"
    local = {n: node.folder / "under-the-mount" for n, node in cluster.nodes.items()}
    plain = {n: node.inside for n, node in cluster.nodes.items()}
    for folder in (point, share, *local.values()):
        folder.mkdir()

    def start(n: int, seen: object) -> None:
        """The node has this folder at the mount point."""
        mount = f'mount --bind {seen} {point} && exec "$@"'
        cluster.nodes[n].inside = [*plain[n], "unshare", "--mount", "sh", "-c", mount, "sh"]
        cluster.start(n)

    def restart(seen: dict) -> None:
        cluster.kill(*seen, how=signal.SIGINT)
        for n, folder in seen.items():
            start(n, folder)
        cluster.wait_whole()

    setting = f"ALTER SYSTEM SET cold_store = 'file://{point}/cold'"
    if "--control" not in sys.argv:
        restart(local)
        with cluster.connect(1) as db:
            try:
                db.execute(setting)
                raise AssertionError("a store that is not shared was taken")
            except psycopg.errors.InvalidParameterValue:
                pass
    restart(dict.fromkeys(local, share))
    with cluster.connect(2) as db:
        db.execute(setting)
        db.execute("ALTER SYSTEM SET epoch_history = '1s'")
        db.execute("CREATE TABLE readings (id int) WITH (cold_after = '1 second')")
        restart({1: local[1]})
        leads = f"SELECT count(*) FROM system.regions WHERE leader_id = {cluster.node_id(1)}"
        assert any(db.execute(leads).fetchone()[0] or time.sleep(1) for _ in range(40)), (
            "node 1 leads nothing"
        )
        for producer in range(40):
            db.execute(
                f"BEGIN; SET LOCAL write_id = 'p{producer}:1'; INSERT INTO readings VALUES (1); COMMIT"
            )
        time.sleep(12)
        strays = len(list(local[1].rglob("*.parquet")))
        cluster.kill(1)
        cluster.swap_disk(1)
        shutil.rmtree(local[1])
        start(1, share)
        cluster.wait_whole()
    with cluster.connect(2) as db:
        try:
            found = db.execute("SELECT sum(id) FROM readings").fetchone()[0]
        except psycopg.Error as error:
            found = f"the error {error.sqlstate}"
if found != 40:
    print(
        f"BUG: expected 40 rows, but got {found}; {strays} objects were only on the lost node's disk"
    )
    sys.exit(1)
print("HOLDS: the table has all its rows")
