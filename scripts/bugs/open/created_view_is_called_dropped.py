"""`57014` means that nothing was saved. A `CREATE` whose view is live does not fail.

Trigger: the node that runs `CREATE MATERIALIZED VIEW report AS ... FROM base` is paused while the view
fills. Once it is live, another client replaces `base`, so `report` is filled again under a new id.
`--control` leaves the replacement out.
Expected: the CREATE succeeds, or gives 40003.
Comes: 57014, "the view was dropped while it was being filled", though it was never dropped and can be read.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from lab import Cluster

with Cluster(sys.argv[1]) as cluster, ThreadPoolExecutor(1) as pool:
    other = cluster.coordinator()
    node = other % 3 + 1
    db, creator = cluster.connect(other), cluster.connect(node)
    db.execute("CREATE TABLE t (n int)")
    db.execute("INSERT INTO t SELECT g FROM generate_series(1, 1000000) g")
    db.execute("CREATE MATERIALIZED VIEW base AS SELECT count(*) AS n FROM t")
    query = "SELECT count(DISTINCT t.n) + max(base.n) FROM t, base"
    creating = pool.submit(creator.execute, f"CREATE MATERIALIZED VIEW report AS {query}")
    state = "SELECT state FROM system.views WHERE name = 'report'"
    while not db.execute(state).fetchall():
        time.sleep(0.005)
    cluster.pause(node)
    while db.execute(state).fetchall() != [("running",)]:
        time.sleep(0.1)
    if "--control" not in sys.argv:
        db.execute("CREATE OR REPLACE MATERIALIZED VIEW base AS SELECT count(n) AS n FROM t")
    cluster.resume(node)
    error, rows = creating.exception(), db.execute("SELECT * FROM report").fetchall()
if isinstance(error, psycopg.Error) and error.sqlstate != "40003":
    print(
        f"BUG: expected success or 40003 for a view that gives {rows}, got {error.sqlstate} {error}"
    )
    sys.exit(1)
print(f"HOLDS: the CREATE gave {error or 'success'}")
