"""`recover` keeps the writes that survive whole, and counts those that it takes back and names
their tables.

Trigger: seven nodes. While node 1 is down, a client updates 30 rows of a stream, once each. Then
all nodes stop, as in an outage, and nodes 2 and 3 never return. In the control nodes 4 to 7 go on
running.
Expected: the updates whose regions have lost nothing stay, or at least the command counts them and
names the table.
Comes: all are gone, and the command says that the later writes that survived whole are there.
"""

import sys
import time

from lab import Cluster

with Cluster(
    sys.argv[1], nodes=7, memory="256MiB", init=("--partitions", "7", "--regions", "7")
) as cluster:
    db = cluster.connect(5)
    db.execute("CREATE TABLE readings (id int, v int)")
    for key in range(30):
        db.execute(f"SET write_id = 'meter-{key}:1'")
        db.execute(f"INSERT INTO readings VALUES ({key}, 0)")
    db.execute("FLUSH")
    time.sleep(2)
    cluster.kill(1)
    time.sleep(4)
    for key in range(30):
        db.execute(f"SET write_id = 'clerk-{key}:1'")
        db.execute(f"UPDATE readings SET v = 1 WHERE id = {key}")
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
    rows, updated = db.execute("SELECT count(*), sum(v) FROM readings").fetchone()

if not updated and "readings" not in done.stdout:
    print(f"BUG: none of 30 confirmed updates is left in {rows} rows, and the table is not named")
    sys.exit(1)
print(f"HOLDS: {updated} of 30 updates are left in {rows} rows")
