"""Promise: a source goes on by itself after a broker fails.

Trigger: of three brokers, the partition's leader is killed and stays down. Another leads within seconds.
Right: a later record is saved within a minute.
Control: a follower is killed.
"""

import sys

from _kafka import Kafka, caught_up, status, until, verdict

import lab

with Kafka(3) as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    kafka.topic("in", on=[3, 1, 2])
    kafka.send("in", [{"id": 1}])
    db = cluster.connect()
    db.execute("CREATE TABLE t (id int)")
    db.execute("CREATE SOURCE s INTO t FROM " + kafka.options("in"))
    assert caught_up(db, "s")
    kafka.kill(2 if "--control" in sys.argv else 3)
    kafka.send("in", [{"id": 2}])
    is_saved = until(lambda: db.execute("SELECT max(id) FROM t").fetchone() == (2,), 75)
    state = status(db, "s")

verdict(
    not is_saved
    and f"75 s after Kafka took a record it is not saved, and the source is {state[:3]}",
    "it went on",
)
