"""Sound records are rejected for good, if a registry denies their schema for over 30 seconds.

Promise: a source goes on by itself after its registry fails, and rejects only what cannot be read.
Trigger: the registry has an older schema, and lacks a new one for 40 seconds.
Right: all 3 records become rows.
Control: it lacks the new one for 2 seconds.
"""

import sys
import time

from _kafka import Kafka, Registry
from _keep import CONTROL, ask, run, until, verdict

from lab import Cluster

SCHEMA = {"type": "record", "name": "R", "fields": [{"name": "id", "type": "int"}]}
with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    kafka.topic("in")
    registry = Registry()
    older, newer = registry.add(SCHEMA), registry.add(SCHEMA | {"doc": "newer"})
    page = registry.pages.pop("/schemas/ids/2")
    registry.pages["/subjects"] = ["in-value"]
    kafka.send("in", [older({"id": 1})])
    run(db, "CREATE TABLE t (id int)")
    run(db, "CREATE SOURCE s INTO t FROM " + kafka.options("in", "avro", registry=registry.url))
    until(lambda: ask(db, "SELECT max(id) FROM t") == "1")
    kafka.send("in", [newer({"id": 2})])
    time.sleep(2 if CONTROL else 40)
    registry.pages["/schemas/ids/2"] = page
    kafka.send("in", [older({"id": 3})])
    until(lambda: ask(db, "SELECT max(id) FROM t") == "3")
    found, why = ask(db, "SELECT id FROM t ORDER BY 1"), ask(db, "SELECT error FROM s_rejects")
verdict(found != "1, 2, 3" and f"expected 1, 2, 3, got {found}: {why}", "all records are rows")
