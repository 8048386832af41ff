"""Promise: if Kafka drops records that were not read, the source fails and says so.

Trigger: a keyed table is fed by a compacted topic, and is restored from a backup that is older than
the topic's `delete.retention.ms` (a day by default, a second here). Meanwhile a key was deleted, and
Kafka has dropped its tombstone. An outage of that length does the same.
Right: the row is gone, or the source fails.
Control: the topic keeps tombstones for a day, so this one is still there.
"""

import sys
import time

from _kafka import Kafka, caught_up, status, until, verdict

import lab

CONTROL = "--control" in sys.argv
TOPIC = {"cleanup.policy": "compact", "segment.ms": "500", "min.cleanable.dirty.ratio": "0.01"}

with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as first:
    kafka.topic("in", 1, TOPIC | ({} if CONTROL else {"delete.retention.ms": "1000"}))
    kafka.send("in", [({"id": id}, {"id": id, "v": 0}) for id in (1, 2, 3)])
    db = first.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, v int)")
    db.execute("CREATE SOURCE s INTO t FROM " + kafka.options("in"))
    assert caught_up(db, "s")
    assert first.command("backup", first.folder / "backup").returncode == 0
    kafka.send("in", [({"id": 1}, None)])

    def is_compacted():
        kafka.send("in", [({"id": 2}, {"id": 2, "v": 1})])
        time.sleep(0.5)
        values = kafka.read("in")
        return b'{"id": 1, "v": 0}' not in values and (CONTROL or None not in values)

    assert until(is_compacted, 90) and caught_up(db, "s")
    expected = db.execute("SELECT * FROM t ORDER BY 1").fetchall()
    assert expected == [(2, 1), (3, 0)]
    first.kill(1)
    with lab.Cluster(sys.argv[1], nodes=1) as second:
        assert second.command("restore", first.folder / "backup").returncode == 0
        db = second.connect()
        caught_up(db, "s", 30)
        rows, state = db.execute("SELECT * FROM t ORDER BY 1").fetchall(), status(db, "s")

verdict(
    rows != expected
    and state[0] != "failed"
    and f"expected {expected} or a failed source, got {rows} and {state[:3]}",
    "the deleted row is gone, or the source has failed",
)
