"""One node's slow link stalls a join that is sent to a sound node, though the sound nodes have all its rows.

Promise: if a node is dead, slow or damaged, other replicas take over its part of a query, and work moves off a slow node.
Trigger: one node of three can send only 1 Mbit/s. It has even been drained, as the manual advises for a slow link.
Right: the join, which takes about a second, ends well within a minute.
Control: that node is cut off altogether.
"""

import sys
import time

from cases import answer
from lab import Cluster, sh

JOIN = "SELECT count(*) FROM events a JOIN events b USING (tag)"
with Cluster(sys.argv[1]) as cluster, cluster.connect(1) as db:
    db.execute("CREATE TABLE events (tag text)")
    for n in range(24):
        rows = f"SELECT md5(({n} * 60000 + i)::text) FROM generate_series(1, 60000) i"
        db.execute(f"SET LOCAL write_id = 'producer{n}:1'; INSERT INTO events {rows}")
    began = time.monotonic()
    print(f"before: {answer(db, JOIN)} in {time.monotonic() - began:.1f} s")
    db.execute(f"ALTER SYSTEM DRAIN NODE {cluster.node_id(2)}")
    if "--control" in sys.argv:
        cluster.split(2)
    else:
        sh(
            *cluster.nodes[2].inside,
            *[
                "tc",
                "qdisc",
                "add",
                "dev",
                "eth0",
                "root",
                "tbf",
                "rate",
                "1mbit",
                "burst",
                "32kb",
                "latency",
                "100ms",
            ],
        )
    time.sleep(10)
    db.execute("SET statement_timeout = '60s'")
    began = time.monotonic()
    found, took = answer(db, JOIN), time.monotonic() - began
if found != "1440000":
    print(f"BUG: expected 1440000, got {found} after {took:.0f} s")
    sys.exit(1)
print(f"HOLDS: the join took {took:.1f} s")
