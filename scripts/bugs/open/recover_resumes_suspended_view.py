"""A view that the operator has suspended stays so after `recover`, or the report names it.

Trigger: seven nodes. Node 1 misses some epochs, and then nodes 2 and 3 are lost, so that `recover`
rebuilds the views. In the control no node is lost, and there is no `recover`.
Expected: the view is still suspended.
Comes: it runs, and the report does not name it.
"""

import sys
import time

from recovery import recover, seven_nodes

STATE = "SELECT state FROM system.views WHERE name = %s"
with seven_nodes() as cluster:
    db, report = cluster.connect(5), ""
    db.execute("CREATE TABLE t (n int)")
    db.execute("CREATE MATERIALIZED VIEW costly AS SELECT sum(n) FROM t")
    db.execute("CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM t")
    db.execute("ALTER MATERIALIZED VIEW costly SUSPEND")
    time.sleep(2)
    cluster.kill(1)
    time.sleep(4)
    db.execute("INSERT INTO t VALUES (1)")
    db.execute("FLUSH")
    if "--control" not in sys.argv:
        cluster.kill(2, 3)
        cluster.start(1)
        time.sleep(5)
        report = recover(cluster)
    db = cluster.connect(5)
    while db.execute(STATE, ["other"]).fetchall() != [("running",)]:
        time.sleep(0.5)
    [(state,)] = db.execute(STATE, ["costly"]).fetchall()

if state != "suspended" and "costly" not in report:
    print(f"BUG: expected the view to stay suspended, and it is {state}")
    sys.exit(1)
print(f"HOLDS: the view is {state}")
