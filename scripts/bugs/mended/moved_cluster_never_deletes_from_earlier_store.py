"""After a move by copied folders, objects in an earlier cold store are never deleted.

Promise: A cluster from copied folders deletes no object until `cold_store` is set again.
Trigger: `cold_store` was changed once. The cluster is then moved as the manual says, with
--accept-copy, and `cold_store` is set to the same value again. A stream is dropped.
Right: its objects leave both stores within 100 s.
Control: the node is restarted on its own folder.
"""

import shutil
import signal
import sys
import time

from lab import Cluster, sh

with Cluster(sys.argv[1], nodes=1) as cluster:
    stores, node = [cluster.folder / name for name in ("first", "second")], cluster.nodes[1]

    def counts() -> list[int]:
        return [len(list(store.rglob("*.parquet"))) for store in stores]

    def wait_until(test, seconds: int) -> bool:
        return any(test() or time.sleep(1) for _ in range(seconds))

    with cluster.connect() as db:
        db.execute("ALTER SYSTEM SET epoch_history = '1s'")
        db.execute("CREATE TABLE events (id int) WITH (cold_after = '1 second')")
        for index, rows in enumerate([10_000, 10]):
            stores[index].mkdir()
            db.execute(f"ALTER SYSTEM SET cold_store = 'file://{stores[index]}'")
            db.execute(f"INSERT INTO events SELECT generate_series(1, {rows})")
            assert wait_until(lambda: counts()[index], 25), "no row has gone cold"
            time.sleep(1)
    cluster.kill(1, how=signal.SIGTERM)
    if "--control" not in sys.argv:
        sh("cp", "-a", node.data, node.folder / "moved")
        shutil.rmtree(node.data)
        node.data = node.folder / "moved"
        node.flags.append("--accept-copy")
    cluster.start(1)
    cluster.wait_whole()
    time.sleep(5)
    with cluster.connect() as db:
        db.execute(f"ALTER SYSTEM SET cold_store = 'file://{stores[1]}'")
        db.execute("DROP TABLE events")
    wait_until(lambda: counts() == [0, 0], 100)
    left = counts()
if left != [0, 0]:
    print(f"BUG: expected no object of the dropped stream, but the two stores have {left}")
    sys.exit(1)
print("HOLDS: the dropped stream's objects have left both stores")
