"""Promise: epochs come whole, in order and once.

Trigger: the topic's follower dies, then its leader, and the follower is elected though it lacks an epoch.
Right: the sink sends that epoch again, sends a reset, or fails. A source of another such topic must fail too.
Control: the follower stays up, so the election is clean.
"""

import sys
import time

from _kafka import Kafka, caught_up, replay, status, until, verdict

import lab

CONTROL = "--control" in sys.argv
QUICK = {
    "broker.session.timeout.ms": 4000,
    "broker.heartbeat.interval.ms": 500,
    "unclean.leader.election.interval.ms": 1000,
}


def partition():
    return kafka.admin.list_topics("out", timeout=20).topics["out"].partitions[0]


def write(id):
    db.execute(f"INSERT INTO t VALUES ({id})")
    kafka.send("in", [{"id": id}] * id)
    return until(lambda: f'{{"id": {id}}}' in replay(kafka.read("out")), 60)


with Kafka(1, QUICK, spares=2) as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    # Kafka's own topics are made now, on the broker that stays up.
    kafka.producer({"transactional.id": "first"}).init_transactions(60)
    kafka.admin.describe_consumer_groups(["first"])["first"].exception(60)
    kafka.start(2, 3)
    for name in ("in", "out"):
        kafka.topic(name, settings={"unclean.leader.election.enable": "true"}, on=[2, 3])
    db = cluster.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int)")
    db.execute("CREATE SINK s FROM t INTO " + kafka.options("out"))
    db.execute("CREATE SOURCE s INTO u FROM " + kafka.options("in"))
    assert write(1)
    if not CONTROL:
        kafka.kill(3)
        assert until(lambda: partition().isrs == [2], 40)
    assert write(2) and caught_up(db, "s")
    kafka.kill(2)
    if not CONTROL:
        kafka.start(3)
    assert until(lambda: partition().leader == 3, 40)
    write(3)
    time.sleep(10)
    topic, sink = (
        replay(kafka.read("out")),
        db.execute("SELECT state, lag_epochs FROM system.sinks").fetchone(),
    )
    db.execute("ALTER SOURCE s SET (time_unit = 's')")  # Has it look for the new leader.
    time.sleep(5)
    print("the source:", source := status(db, "s"))

verdict(
    (
        len(topic) != 3
        and sink[0] == "running"
        and f"the table has 1, 2 and 3, the topic has {list(topic)}, and the sink is {sink}"
    )
    or (not CONTROL and source[0] != "failed" and f"the source is {source}"),
    "the topic has no gap, or the sink has failed",
)
