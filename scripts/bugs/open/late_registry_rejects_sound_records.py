"""Promise: a source goes on by itself after the registry fails, and rejects only what cannot be read.

Trigger: the registry lacks a new schema for two seconds, as one of its nodes does while it is behind or starting.
Right: all 100 sound records become rows.
Control: the registry has the schema at once.
"""

import sys
import time

from _kafka import Kafka, Registry, caught_up
from _keep import CONTROL, ask, run, verdict

import lab

with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    kafka.topic("in")
    db, registry = cluster.connect(), Registry()
    run(
        db,
        "CREATE TABLE t (id int)",
        "CREATE SOURCE s INTO t FROM " + kafka.options("in", "avro", registry=registry.url),
    )
    encode = registry.add(
        {"type": "record", "name": "R", "fields": [{"name": "id", "type": "int"}]}
    )
    page = (registry.pages.get if CONTROL else registry.pages.pop)("/schemas/ids/1")
    time.sleep(2)
    kafka.send("in", [encode({"id": id}) for id in range(90)])
    time.sleep(2)
    registry.pages["/schemas/ids/1"] = page
    kafka.send("in", [encode({"id": id}) for id in range(90, 100)])
    assert caught_up(db, "s", 120)
    got, why = ask(db, "SELECT count(*) FROM t"), ask(db, "SELECT max(error) FROM s_rejects")

verdict(
    got != "100" and f"{got} of 100 sound records are rows; the rest are rejected for good: {why}",
    "all 100 are rows",
)
