"""A few endless scans of one role keep every other scan on the node from starting.

Promise: a long scan holds up no other query.
Trigger: on a node with two cores, a role with no rights runs eight sums over generate_series(1,
10^15).
Expected: an administrator's count of 300,000 rows, which takes milliseconds, is answered within
40 s.
Comes: the turns and the places in overtime are all taken for good, and it stays queued. The
control runs two such sums.
"""

import os
import random
import sys
import threading
import time

import psycopg

from lab import Cluster

SCANS = 2 if "--control" in sys.argv else 8
os.sched_setaffinity(0, random.sample(sorted(os.sched_getaffinity(0)), 2))


def scan():
    try:
        ann = cluster.connect(1, user="ann", password="pw")
        ann.execute("SELECT sum(g % 7) FROM generate_series(1, 1000000000000000) g")
    except psycopg.Error:
        pass


with Cluster(sys.argv[1], nodes=1) as cluster:
    admin = cluster.connect(1)
    admin.execute("CREATE TABLE t AS SELECT g FROM generate_series(1, 300000) g")
    admin.execute("CREATE USER ann PASSWORD 'pw'")
    for _ in range(SCANS):
        threading.Thread(target=scan, daemon=True).start()
    time.sleep(2)
    admin.execute("SET statement_timeout = '40s'")
    try:
        (answer,) = admin.execute("SELECT count(DISTINCT g) FROM t").fetchone()
    except psycopg.Error as error:
        answer = error.sqlstate
    print(
        admin.execute(
            "SELECT state, count(*) FROM system.queries WHERE user_name = 'ann' GROUP BY 1"
        ).fetchall()
    )

if answer != 300_000:
    print(f"BUG: expected 300000 within 40 s; got {answer}")
    sys.exit(1)
print("HOLDS: the short scan is answered")
