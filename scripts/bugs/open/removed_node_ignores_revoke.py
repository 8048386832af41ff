"""A change of rights holds on every node once it returns, and `pg_stat_activity` covers every
connection.

Trigger: node 4 is dead, and is retired with REMOVE NODE. Its machine comes back, and starts it
on its old folder. It passes `/readyz`, so a load balancer sends it clients. A role's right is
then revoked. `--control` does not remove the node.
Expected: the removed node turns clients away, or refuses the role's next INSERT.
Comes: REVOKE returns at once, and the INSERT that follows it is saved. The connection is in no
list.
"""

import sys
import time

import psycopg

from lab import Cluster

with Cluster(
    sys.argv[1], nodes=4, memory="256MiB", init=("--regions", "4", "--partitions", "4")
) as cluster:
    db, retired = cluster.connect(1), cluster.node_id(4)
    db.execute("CREATE TABLE r (i int)")
    db.execute("CREATE ROLE app LOGIN PASSWORD 'a-password'")
    db.execute("GRANT INSERT ON r TO app")
    cluster.kill(4)
    if "--control" not in sys.argv:
        db.execute(f"ALTER SYSTEM REMOVE NODE {retired}")
        while len(db.execute("SELECT * FROM system.nodes").fetchall()) > 3:
            time.sleep(0.3)
    cluster.start(4)
    time.sleep(8)
    listed = None
    try:
        app = cluster.connect(4, user="app", password="a-password")
        app.execute("INSERT INTO r VALUES (1)")
        listed = db.execute(
            "SELECT count(*) FROM pg_stat_activity WHERE usename = 'app'"
        ).fetchone()[0]
        db.execute("REVOKE INSERT ON r FROM app")
        app.execute("INSERT INTO r VALUES (2)")
    except psycopg.Error as error:
        print(f"HOLDS: {error.sqlstate or 'no connection'}")
        sys.exit(0)
    print(
        f"BUG: expected 42501 after REVOKE, got a saved row; /readyz passes: {cluster.ready(4)}; connections listed: {listed}"
    )
    sys.exit(1)
