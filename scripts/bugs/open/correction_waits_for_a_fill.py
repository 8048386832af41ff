"""No writer starves.

Trigger: no fault. One row of a stream is deleted while a costly view of it is being filled.
`--control` deletes from another stream.
Expected: the DELETE takes a few epochs.
Comes: it returns only once the view is live. After five minutes it would get `40001`.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Cluster

table = "other" if "--control" in sys.argv else "t"
STATE = "SELECT state, progress FROM system.views WHERE progress IS NOT NULL"
with Cluster(sys.argv[1], nodes=1) as cluster, ThreadPoolExecutor(1) as pool:
    db, creator = cluster.connect(), cluster.connect()
    db.execute("CREATE TABLE t (n int); CREATE TABLE other (n int); INSERT INTO other VALUES (1)")
    db.execute("INSERT INTO t SELECT g FROM generate_series(1, 3000000) g")
    query = "SELECT count(*) FROM t WHERE md5(repeat(n::text, 300)) < '8'"
    creating = pool.submit(creator.execute, f"CREATE MATERIALIZED VIEW v AS {query}")
    while not db.execute(STATE).fetchall():
        assert not creating.done(), creating.exception()
        time.sleep(0.01)
    began = time.monotonic()
    db.execute(f"DELETE FROM {table} WHERE n = 1")
    waited, filling = time.monotonic() - began, db.execute(STATE).fetchall()
    db.execute("DROP MATERIALIZED VIEW v")
if not filling:
    print(f"BUG: the DELETE has waited {waited:.1f} s, until the fill had ended")
    sys.exit(1)
print(f"HOLDS: the DELETE took {waited:.1f} s of the fill")
