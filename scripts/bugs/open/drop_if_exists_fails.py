"""`DROP ... IF EXISTS` of something that is gone succeeds, as in PostgreSQL.

Trigger: no fault. Several connections drop the same view during a long epoch, as does a client
that sends its DROP again through another node. `--control` has them take turns.
Expected: each succeeds, all but one with a notice.
Comes: some get 42P01, "relation N was dropped".
"""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from lab import Cluster


def drop(db):
    time.sleep(random.random() * 0.03)
    try:
        db.execute("DROP MATERIALIZED VIEW IF EXISTS v")
    except psycopg.Error as error:
        return f"{error.sqlstate} {error}"


with (
    Cluster(sys.argv[1]) as cluster,
    ThreadPoolExecutor(1 if "--control" in sys.argv else 7) as pool,
):
    dbs, busy = [cluster.connect(n) for n in (1, 2, 3) * 2], cluster.connect()
    dbs[0].execute("CREATE TABLE t (n int)")
    dbs[0].execute(
        "CREATE MATERIALIZED VIEW other AS SELECT n % 100000, count(*) FROM t GROUP BY 1"
    )
    for attempt in range(1, 16):
        dbs[0].execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
        dbs[0].execute("INSERT INTO t SELECT g FROM generate_series(1, 200000) g")
        pool.submit(busy.execute, "FLUSH")
        time.sleep(0.03)
        if errors := list(filter(None, pool.map(drop, dbs))):
            print(
                f"BUG: expected every DROP IF EXISTS to succeed, got {errors[0]} in round {attempt}"
            )
            sys.exit(1)
print("HOLDS: every DROP IF EXISTS succeeded")
