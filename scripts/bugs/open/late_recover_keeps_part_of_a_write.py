"""After `recover` a write is there whole or not at all.

Trigger: seven nodes. While node 1 is down, transactions write to a keyed table and to a stream.
Nodes 2 and 3 are lost only after `epoch_history` has passed. In the control that is an hour.
Expected: both tables have the same transactions.
Comes: the keyed table keeps those whose region has lost them. The command names that table.
"""

import sys
import time

from recovery import recover, seven_nodes

with seven_nodes() as cluster:
    db = cluster.connect(5)
    history = "1h" if "--control" in sys.argv else "1s"
    db.execute(f"ALTER SYSTEM SET epoch_history = '{history}'")
    db.execute("CREATE TABLE bills (id int PRIMARY KEY); CREATE TABLE lines (id int)")
    db.execute("INSERT INTO bills VALUES (0); INSERT INTO lines VALUES (0)")
    time.sleep(2)
    cluster.kill(1)
    time.sleep(4)
    for i in range(1, 40):
        db.execute(f"SET write_id = 'clerk-{i}:1'")
        db.execute(f"INSERT INTO bills VALUES ({i}); INSERT INTO lines VALUES ({i})")
    time.sleep(50)
    cluster.kill(2, 3)
    cluster.start(1)
    time.sleep(5)
    recover(cluster)
    counts = "SELECT (SELECT count(*) FROM bills), count(*) FROM lines"
    bills, lines = cluster.connect(5).execute(counts).fetchone()

if bills != lines:
    print(f"BUG: {bills} bills are left, and {lines} lines")
    sys.exit(1)
print(f"HOLDS: {bills} transactions are left, each whole")
