"""A repeated tombstone for a key in double quotes deletes the row whose key lacks them.

Promise: a tombstone deletes the row with its key.
Trigger: a table has the keys `"north"` and `north`. The first one's tombstone is sent twice.
Right: the row `north` stays.
Control: the tombstone is sent once.
"""

import sys

from _kafka import Kafka
from _keep import CONTROL, ask, run, until, verdict

from lab import Cluster

with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    kafka.topic("in")
    kafka.send("in", [(key, {"id": key}) for key in ('"north"', "north")])
    run(
        db,
        "CREATE TABLE t (id text PRIMARY KEY)",
        "CREATE SOURCE s INTO t FROM " + kafka.options("in"),
    )
    for _ in range(1 if CONTROL else 2):
        kafka.send("in", [('"north"', None)])
    kafka.send("in", [("last", {"id": "last"})])
    until(lambda: ask(db, "SELECT id FROM t WHERE id = 'last'") == "last", 40)
    found = ask(db, "SELECT id FROM t ORDER BY 1")
verdict(found != "last, north" and f"expected last and north, got {found}", "the other row stays")
