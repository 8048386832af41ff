"""After `recover`, the writes of a key that survive whole stay in their order, or the table is
named.

Trigger: seven nodes. While node 1 is down, one client writes each of 20 keys three times, each
write after the last has returned. Each transaction also logs itself in a stream. Then all nodes
stop, as in an outage, and nodes 2 and 3 never return. In the control nodes 4 to 7 go on running.
Expected: each key has the value of its last write that the stream shows.
Comes: many keys have older values, and the command does not name the table.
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
    cluster.kill(1)
    time.sleep(4)
    for key in range(20):
        for v in (1, 2, 3):
            db.execute(f"SET write_id = 'clerk-{key}-{v}:1'")
            row = f"VALUES ({key}, {v})"
            db.execute(f"BEGIN; INSERT INTO latest {row}; INSERT INTO journal {row}; COMMIT")
    assert db.execute("SELECT DISTINCT v FROM latest").fetchall() == [(3,)]
    time.sleep(1)
    restarted = [] if "--control" in sys.argv else [4, 5, 6, 7]
    cluster.kill(2, 3, *restarted)
    for n in [1, *restarted]:
        cluster.start(n)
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
print(f"HOLDS: each of {len(expected)} keys has its last value")
