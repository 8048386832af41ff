"""After RESET cold_store, a DELETE of one row while the share is not mounted loses its whole object.

Promise: after a RESET of `cold_store` objects stay where they are, and a store that is away loses nothing.
Trigger: rows go cold in a shared folder, and `cold_store` is reset. One row is deleted. The share is
unmounted before the object has been written again, and is mounted again a little later.
Right: the table has all its other rows.
Control: `cold_store` stays set.
Cause: the marker that tells a missing mount is read only if `cold_store` is set
(crates/node/src/cold/tending.rs:230). Without it the object is read from the cache, and written under the
mount point. The list then names that one, and the sound one is deleted from the share.
"""

import sys
import time

import psycopg

from lab import Cluster, sh

with Cluster(sys.argv[1], nodes=1, init=("--regions", "1")) as cluster:
    point, share = cluster.folder / "mnt", cluster.folder / "share"
    point.mkdir()
    share.mkdir()

    def wait_until(test, seconds: int) -> bool:
        return any(test() or time.sleep(1) for _ in range(seconds))

    sh("mount", "--bind", share, point)
    with cluster.connect() as db:
        db.execute(f"ALTER SYSTEM SET cold_store = 'file://{point}/cold'")
        db.execute("ALTER SYSTEM SET epoch_history = '3s'")
        db.execute("CREATE TABLE readings (id int) WITH (cold_after = '1 second')")
        db.execute("INSERT INTO readings SELECT generate_series(1, 1000)")
        assert wait_until(lambda: db.execute("SELECT url FROM system.cold_objects").fetchall(), 20)
        time.sleep(5)
        if "--control" not in sys.argv:
            db.execute("ALTER SYSTEM RESET cold_store")
        db.execute("DELETE FROM readings WHERE id = 1")
        sh("umount", "--lazy", point)
        wait_until(lambda: list(point.rglob("*.parquet")), 20)
        time.sleep(2)
        sh("mount", "--bind", share, point)
    cluster.kill(1)
    cluster.start(1)
    cluster.wait_whole()
    with cluster.connect() as db:
        try:
            found = db.execute("SELECT count(DISTINCT id) FROM readings").fetchone()[0]
        except psycopg.Error as error:
            found = f"the error {error.sqlstate}"
            wait_until(lambda: not list(share.rglob("*.parquet")), 50)
    left = len(list(share.rglob("*.parquet")))
    sh("umount", "--lazy", point)
if found != 999:
    print(f"BUG: expected 999 rows, but got {found}, and the share has {left} objects left")
    sys.exit(1)
print("HOLDS: the table has its other rows")
