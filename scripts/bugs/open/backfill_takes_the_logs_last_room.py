"""One CREATE MATERIALIZED VIEW that is too large for the disks stops the whole cluster, and not even DROP works.

Promise: on full disks writes get 53100, DROP still works, and a view can be dropped while it is being backfilled.
Trigger: the disks are mostly free, and a view is created whose rows need more room than they have.
Right: the view is refused or can be dropped, and epochs go on.
Control: the view takes a hundredth of the rows.
Cause: a backfill's slices ignore free room. Partitions take them until space is exhausted, whatever their size
(crates/replication/src/replica/apply.rs:111), and that is sampled only every 500 ms (driver.rs:35). They take the log's
last byte and its reserve, and its writer then retries for ever (writer.rs:95), so no group has a leader.
"""

import sys

from cases import answer
from lab import Cluster

ROWS = 80_000 if "--control" in sys.argv else 8_000_000
WIDE = f"SELECT n, md5(n::text) || md5((n + 1)::text) || md5((-n)::text) AS tag FROM ids WHERE n <= {ROWS}"
with Cluster(sys.argv[1], memory="2GiB", disk="400M") as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE ids AS SELECT generate_series(1, 8000000) AS n")
    db.execute("SET statement_timeout = '30s'")
    print("CREATE:", answer(db, f"CREATE MATERIALIZED VIEW wide AS {WIDE}") or "done")
    db.execute("SET statement_timeout = '15s'")
    codes = [
        answer(db, drop)
        for drop in ("DROP MATERIALIZED VIEW IF EXISTS wide", "DROP TABLE ids CASCADE")
    ]
    print(cluster.command("status").stdout)
if any(codes):
    print(f"BUG: expected to drop the view and its table, got {codes}")
    sys.exit(1)
print("HOLDS: the view and its table were dropped")
