"""Without a fault, a commit that empties tables has their writers wait only for its own work.

Trigger: no fault. Two jobs begin with `CREATE TABLE IF NOT EXISTS` of one name. One then
empties a keyed table and a stream, and the other inserts into that keyed table. `--control` has
two names.
Expected: both succeed, in either order.
Comes: each waits for the other for 5 s, and then the one that only inserts gets `40001`.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from lab import Cluster

other = "other" if "--control" in sys.argv else "log"
with Cluster(sys.argv[1]) as cluster, ThreadPoolExecutor(1) as pool:
    first, second = cluster.connect(1), cluster.connect(2)
    first.execute("ALTER SYSTEM SET epoch_interval = '100ms'")
    first.execute("CREATE TABLE k (id int PRIMARY KEY)")
    first.execute("CREATE TABLE s (id int)")
    first.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s")
    for n in range(60):
        text = f"CREATE TABLE IF NOT EXISTS log{n} (a int); TRUNCATE k; TRUNCATE s"
        emptying = pool.submit(first.execute, text)
        time.sleep(n % 15 * 0.004)
        began = time.monotonic()
        try:
            second.execute(
                f"CREATE TABLE IF NOT EXISTS {other}{n} (a int); INSERT INTO k VALUES (1)"
            )
        except psycopg.errors.SerializationFailure as error:
            waited = time.monotonic() - began
            print(f"BUG: in round {n} the INSERT failed after {waited:.1f} s: {error}")
            sys.exit(1)
        emptying.exception()
print("HOLDS: every INSERT has succeeded")
