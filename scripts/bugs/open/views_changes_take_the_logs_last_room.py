"""Plain inserts whose views need more room than the disks have stop the whole cluster, and not even DROP works.

Promise: while there is no room for views' changes, epochs take in no rows, and tables can still be dropped.
Trigger: a stream takes statements of 10,000 narrow rows. Four views keep a wider copy of each, so the disks fill.
Right: the inserts end or get 53100, and the table can be dropped.
Control: the stream takes only ten such statements.
Cause: a partition takes changes of any size until space is exhausted, which is sampled only every 500 ms
(crates/replication/src/replica/apply.rs:111, driver.rs:35). One epoch's changes are more than what is left, so they take
the log's last byte and its reserve. Its writer then retries for ever (writer.rs:95), and no group has a leader.
"""

import sys
import time

from cases import answer
from lab import Cluster

with Cluster(sys.argv[1], memory="2GiB", disk="400M") as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE ids (n int)")
    for view in range(4):
        tag = " || ".join(f"md5('{view}{part}' || n)" for part in "abcd")
        db.execute(f"CREATE MATERIALIZED VIEW wide{view} AS SELECT n, {tag} AS tag FROM ids")
    db.execute("SET statement_timeout = '30s'")
    for batch in range(10 if "--control" in sys.argv else 400):
        if answer(db, f"INSERT INTO ids SELECT {batch * 10_000} + generate_series(1, 10000)"):
            break
    time.sleep(20)
    code = answer(db, "DROP TABLE ids CASCADE")
    print(cluster.command("status").stdout)
if code:
    print(f"BUG: expected to drop the table, got {code}")
    sys.exit(1)
print("HOLDS: the table was dropped")
