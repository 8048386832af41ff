"""A sort on the gateway gets 53100 from its full disk, though the other nodes have room.

Trigger: the disk of the client's node fills up, and the client sorts a few wide rows that do not
fit in memory.
Expected: the answer.
Control: the disk is not filled.
"""

import sys

import psycopg

from lab import Cluster

ROWS = 200_000
SORT = "SELECT n FROM t ORDER BY repeat(md5(n::text), 8)"

with Cluster(sys.argv[1], memory="256MiB", disk="2G") as cluster, cluster.connect(1) as db:
    db.execute(f"CREATE TABLE t AS SELECT generate_series(1, {ROWS}) AS n")
    db.execute("FLUSH")
    with cluster.full_disks(*[] if "--control" in sys.argv else [1]):
        try:
            found = db.execute(SORT).rowcount
        except psycopg.Error as error:
            found = error.sqlstate
if found != ROWS:
    print(f"BUG: expected {ROWS}, got {found}")
    sys.exit(1)
print("HOLDS: the query was answered")
