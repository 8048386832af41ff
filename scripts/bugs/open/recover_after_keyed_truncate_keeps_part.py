"""After `recover` a lost write is gone whole, also if a keyed table was truncated before it.

Trigger: seven nodes. While node 1 is down, a keyed table is truncated, and two other regions each
add a row to it and one to a journal. Only nodes 2 and 3 log the second, and are then lost. The
control deletes the table's rows instead.
Expected: neither row of the lost write is there.
Comes: the keyed table has its row, and the journal has none. The table is named.
"""

import sys
import time

from recovery import producers, recover, seven_nodes

IS_CONTROL = "--control" in sys.argv

with seven_nodes() as cluster:
    db = cluster.connect(5)
    db.execute("CREATE TABLE sites (id int PRIMARY KEY, v int); CREATE TABLE journal (step int)")
    doomed, (sound, other, *_) = producers(cluster, db)
    db.execute("INSERT INTO sites VALUES (1, 0)")
    writes = [
        (sound, "DELETE FROM sites" if IS_CONTROL else "TRUNCATE sites"),
        (other, "INSERT INTO sites VALUES (3, 0)"),
        (doomed, "INSERT INTO sites VALUES (2, 0)"),
    ]
    db.execute("FLUSH")
    time.sleep(1)
    cluster.kill(1)
    for step, (producer, sql) in enumerate(writes, 1):
        db.execute(f"SET write_id = '{producer}:{step}'")
        db.execute(f"BEGIN; {sql}; INSERT INTO journal VALUES ({step}); COMMIT")
    db.execute("FLUSH")
    time.sleep(1)
    cluster.kill(2, 3)
    cluster.start(1)
    time.sleep(3)
    recover(cluster)
    db = cluster.connect(5)
    db.execute("FLUSH")
    steps = [n for (n,) in db.execute("SELECT step FROM journal WHERE step > 0 ORDER BY 1")]
    rows = db.execute("SELECT * FROM sites ORDER BY 1").fetchall()

if ((2, 0) in rows) != (3 in steps):
    print(f"BUG: expected all of the lost write or none, got the steps {steps} and the rows {rows}")
    sys.exit(1)
print("HOLDS: the lost write is gone whole")
