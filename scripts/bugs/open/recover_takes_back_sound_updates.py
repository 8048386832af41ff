"""`recover` keeps an update that survives whole, and that rests on no lost write.

Trigger: seven nodes. While node 1 is down, a client updates 60 rows of a keyed table, once each.
Then nodes 2 and 3 are lost. In the control the table's only partition is on other nodes.
Expected: only the updates that the lost nodes alone had logged are gone.
Comes: so are those whose partition lost the version that they read. The command counts them.
"""

import sys
import time

from recovery import recover, seven_nodes

with seven_nodes(1 if "--control" in sys.argv else 7) as cluster:
    db = cluster.connect(5)
    db.execute("ALTER SYSTEM SET epoch_history = '1h'")
    db.execute("CREATE TABLE accounts (id int PRIMARY KEY, v int)")
    db.execute("INSERT INTO accounts SELECT n, 0 FROM generate_series(0, 59) n")
    time.sleep(2)
    cluster.kill(1)
    time.sleep(4)
    for key in range(60):
        db.execute(f"SET write_id = 'clerk-{key}:1'")
        db.execute(f"UPDATE accounts SET v = v + 1 WHERE id = {key}")
    time.sleep(1)
    cluster.kill(2, 3)
    cluster.start(1)
    time.sleep(5)
    report = recover(cluster)
    (updated,) = cluster.connect(5).execute("SELECT sum(v) FROM accounts").fetchone()

if "taken back" in report:
    print(f"BUG: updates that rest on nothing lost were taken back, and {updated} of 60 are left")
    sys.exit(1)
print(f"HOLDS: all {updated} updates that survive are left")
