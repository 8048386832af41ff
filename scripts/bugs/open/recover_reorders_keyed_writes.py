"""After `recover`, the writes of a key that survive whole stay in their order.

Trigger: seven nodes. While node 1 is cut off, one client writes each of 30 keys three times, under
different producers' names. Each transaction also logs itself in a stream. Nodes 2 and 3 are then
lost, which strands the meta group and some partitions. In the control node 1 is not cut off.
Expected: each key has the value of its last write that the stream shows.
Comes: a few keys have older values. The command names their table.
"""

import sys
import time

from lab import Cluster

with Cluster(
    sys.argv[1], nodes=7, memory="256MiB", init=("--partitions", "7", "--regions", "7")
) as cluster:
    db = cluster.connect(5)
    db.execute("CREATE TABLE latest (id int PRIMARY KEY, v int)")
    db.execute("CREATE TABLE journal (id int, v int)")
    time.sleep(2)
    if "--control" not in sys.argv:
        cluster.split(1)
    time.sleep(8)
    for key in range(30):
        for v in (1, 2, 3):
            db.execute(f"SET write_id = 'clerk-{key}-{v}:1'")
            row = f"VALUES ({key}, {v})"
            db.execute(f"BEGIN; INSERT INTO latest {row}; INSERT INTO journal {row}; COMMIT")
    assert db.execute("SELECT DISTINCT v FROM latest").fetchall() == [(3,)]
    time.sleep(1)
    cluster.kill(2, 3)
    cluster.heal()
    time.sleep(5)
    done = cluster.command("recover", "--accept-data-loss")
    print(done.stdout + done.stderr, end="")
    assert done.returncode == 0
    db = cluster.connect(5)
    db.execute("FLUSH")
    expected = dict(db.execute("SELECT id, max(v) FROM journal GROUP BY id").fetchall())
    got = dict(db.execute("SELECT * FROM latest").fetchall())

wrong = {key: (v, got.get(key)) for key, v in sorted(expected.items()) if got.get(key) != v}
if wrong:
    print(f"BUG: keys with (last surviving write, value): {wrong}")
    sys.exit(1)
print("HOLDS: each key has its last value")
