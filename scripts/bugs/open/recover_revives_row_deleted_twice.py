"""After `recover` a transaction is there whole or not at all.

Trigger: seven nodes. While node 1 is down, two transactions in turn delete one row, and each notes
that in a journal. Only nodes 2 and 3 log the first, and are then lost. In the control the first
deletes another row.
Expected: if the journal has the second, the row is gone.
Comes: it has the second, and the row is back.
"""

import sys
import time

from recovery import producers, recover, seven_nodes

with seven_nodes() as cluster:
    db = cluster.connect(5)
    db.execute("CREATE TABLE sites (id int PRIMARY KEY); INSERT INTO sites VALUES (1), (2)")
    db.execute("CREATE TABLE journal (step int)")
    doomed, (sound, *_) = producers(cluster, db)
    db.execute("FLUSH")
    time.sleep(1)
    cluster.kill(1)
    for step, producer, key in ((1, doomed, 2 if "--control" in sys.argv else 1), (2, sound, 1)):
        db.execute(f"SET write_id = '{producer}:{step}'")
        db.execute(f"DELETE FROM sites WHERE id = {key}; INSERT INTO journal VALUES ({step})")
    db.execute("FLUSH")
    time.sleep(1)
    cluster.kill(2, 3)
    cluster.start(1)
    time.sleep(3)
    recover(cluster)
    db = cluster.connect(5)
    db.execute("FLUSH")
    is_noted = db.execute("SELECT 1 FROM journal WHERE step = 2").fetchone()
    is_there = db.execute("SELECT 1 FROM sites WHERE id = 1").fetchone()

if is_noted and is_there:
    print("BUG: the second transaction is in the journal, and the row that it deletes is back")
    sys.exit(1)
print(f"HOLDS: the second transaction is {'whole' if is_noted else 'gone'}")
