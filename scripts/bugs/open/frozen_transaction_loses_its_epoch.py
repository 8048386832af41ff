"""`REPEATABLE READ` holds its first read's epoch for up to ten minutes.

Trigger: the transaction's node is frozen for 50 s, while its rows change and `epoch_history` is
short. Of five nodes, so that it lacks some partitions. `--control` freezes it for 5 s.
Expected: the rows read as they did.
Comes: 72000.
"""

import sys
import time

import psycopg

from lab import Cluster

UPSERT = "INSERT INTO k SELECT i, {} FROM generate_series(1, 100) i"

with Cluster(sys.argv[1], nodes=5, memory="256MiB", init=("--partitions", "5")) as cluster:
    coordinator = cluster.coordinator()
    frozen = coordinator % 5 + 1
    reader, writer = cluster.connect(frozen), cluster.connect(coordinator)
    writer.execute("ALTER SYSTEM SET epoch_history = '1s'")
    writer.execute("CREATE TABLE k (i int PRIMARY KEY, n int)")
    writer.execute(UPSERT.format(0))
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT n FROM k")
    time.sleep(1)
    cluster.pause(frozen)
    for n in range(1, 6 if "--control" in sys.argv else 51):
        time.sleep(1)
        writer.execute(UPSERT.format(n))
    cluster.resume(frozen)
    time.sleep(3)
    cluster.wait_whole()
    try:
        got = reader.execute("SELECT sum(n) FROM k").fetchall()
    except psycopg.Error as error:
        got = error.sqlstate

if got != [(0,)]:
    print(f"BUG: expected the rows as they were, got {got}")
    sys.exit(1)
print("HOLDS: the transaction kept its epoch")
