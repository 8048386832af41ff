"""A new source that starts at old offsets does not notice that Kafka has dropped a tombstone.

Promise: if Kafka drops records that were not read, the source fails and says so.
Trigger: a keyed table's source is dropped, and later created again at its listed offsets. Meanwhile
a key was deleted, and the topic's `delete.retention.ms` passed: a day by default, a second here.
Right: the row is gone, or the source fails.
Control: the topic keeps tombstones for a day.
"""

import sys

from _kafka import Kafka, caught_up, status
from _keep import CONTROL, ask, run, until, verdict

from lab import Cluster

TOPIC = {"cleanup.policy": "compact", "segment.ms": "500", "min.cleanable.dirty.ratio": "0.01"}


def is_compacted():
    kafka.send("in", [({"id": 2}, {"id": 2})])
    values = kafka.read("in")
    return b'{"id": 1}' not in values and (CONTROL or None not in values)


with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    kafka.topic("in", 1, TOPIC | ({} if CONTROL else {"delete.retention.ms": "1000"}))
    kafka.send("in", [({"id": key}, {"id": key}) for key in (1, 2, 3)])
    run(
        db,
        "CREATE TABLE t (id int PRIMARY KEY)",
        "CREATE SOURCE s INTO t FROM " + kafka.options("in"),
    )
    assert caught_up(db, "s")
    offsets = status(db, "s")[3]
    run(db, "DROP SOURCE s")
    kafka.send("in", [({"id": 1}, None)])
    until(is_compacted, pause=0.5)
    run(db, "CREATE SOURCE s INTO t FROM " + kafka.options("in", start=offsets))
    assert caught_up(db, "s", 30) or status(db, "s")[0] == "failed"
    found, state = ask(db, "SELECT id FROM t ORDER BY 1"), status(db, "s")[0]
verdict(
    found != "2, 3" and state != "failed" and f"expected 2, 3, got {found}; the source is {state}",
    "the deleted row is gone, or the source has failed",
)
