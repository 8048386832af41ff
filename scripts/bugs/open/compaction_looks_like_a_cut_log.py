"""Promise: a source goes on after a node fails. It fails only if Kafka has lost records that were read.

Trigger: a compacted topic has `message.timestamp.type=LogAppendTime`. Compaction rewrites the batch of
the last record that was read, as it will in an idle partition or while the source is away. The node restarts.
Right: the source goes on.
Control: the topic has the producers' timestamps.
"""

import sys
import time

from _kafka import Kafka, caught_up, status, until, verdict

import lab

TOPIC = {"cleanup.policy": "compact", "segment.ms": "500", "min.cleanable.dirty.ratio": "0.01"}
TOPIC["message.timestamp.type"] = "CreateTime" if "--control" in sys.argv else "LogAppendTime"


def is_compacted():
    kafka.send("in", [("2", {"id": 2, "v": 1})])
    time.sleep(0.5)
    return b'{"id": 1, "v": 0}' not in kafka.read("in")


with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    kafka.topic("in", 1, TOPIC)
    kafka.send("in", [("1", {"id": 1, "v": v}) for v in (0, 1)], {"linger.ms": 300})
    db = cluster.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, v int)")
    db.execute("CREATE SOURCE s INTO t FROM " + kafka.options("in"))
    assert caught_up(db, "s")
    cluster.kill(1)
    assert until(is_compacted, 60)
    cluster.start(1)
    cluster.wait_whole()
    db = cluster.connect()
    is_done, state = caught_up(db, "s", 25), status(db, "s")

verdict(not is_done and f"Kafka lost nothing, and the source is {state[:3]}", "it went on")
