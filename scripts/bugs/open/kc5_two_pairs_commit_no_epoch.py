"""Epochs go on while every group has a majority that is connected.

Trigger: five nodes. Nodes 1 and 2 cannot reach 3 and 4, but node 5 reaches all. `--control`
cuts only 1 from 3.
Expected: a write becomes visible in a view within 30 s.
Comes: no epoch commits.
"""

import sys
import time

import psycopg

from lab import Cluster

with Cluster(sys.argv[1], nodes=5, memory="256MiB") as cluster:
    db = cluster.connect(5)
    db.execute("CREATE TABLE r (i int)")
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT i, count(*) FROM r GROUP BY i")
    pairs = [(1, 3)] if "--control" in sys.argv else [(a, b) for a in (1, 2) for b in (3, 4)]
    cluster.cut(pairs + [(b, a) for a, b in pairs])
    deadline, saved, seen = time.monotonic() + 30, 0, 0
    while time.monotonic() < deadline and not (saved and seen):
        try:
            cluster.connect(5, options="-c statement_timeout=2000").execute(
                "INSERT INTO r SELECT generate_series(1, 100)"
            )
            saved += 1
            seen = cluster.connect(5, options="-c statement_timeout=2000").execute(
                "SELECT count(*) FROM v"
            ).fetchone()[0] * (time.monotonic() > deadline - 20)
        except psycopg.Error:
            pass
        time.sleep(1)

if not seen:
    print(f"BUG: expected rows in the view, got none of {saved} saved writes in 30 s")
    sys.exit(1)
print("HOLDS: the view goes on")
