"""On a connection of one's own, SET DateStyle drops a waiting name, and its write is refused.

Promise: a plain SET write_id names the connection's next write.
Trigger: a script that begins with SET DateStyle is run after SET write_id. There is no pool.
Right: the row is saved, as with 0.3.0.
Control: the script sets the time zone.
Cause: crates/gateway/src/connection/naming.rs:108 takes any SET of it for a pooler's.
"""

import sys

from cases import answer
from lab import Cluster

CONTROL = "--control" in sys.argv
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE t (n int)")
    db.execute("SET write_id = 'job:1'")
    db.execute("SET TIME ZONE 'UTC'" if CONTROL else "SET DateStyle = 'ISO'")
    got, right = answer(db, "INSERT INTO t VALUES (1)") or answer(db, "TABLE t"), "1"
if got != right:
    print(f"BUG: expected {right!r}, got {got!r}")
    sys.exit(1)
print(f"HOLDS: {got!r}")
