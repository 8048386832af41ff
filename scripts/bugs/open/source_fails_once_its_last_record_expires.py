"""Promise: a source goes on by itself after a node fails.

Trigger: one partition is idle, and Kafka's retention has dropped its records, all of which were read. The node restarts.
Right: the source goes on, and saves a new record of each other partition.
Control: the records are not dropped.
"""

import sys

from _kafka import Kafka, caught_up, status, verdict
from confluent_kafka import TopicPartition

import lab

with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    kafka.topic("in", 13)
    kafka.send("in", [{"id": 0}])
    db = cluster.connect()
    db.execute("CREATE TABLE t (id int)")
    db.execute("CREATE SOURCE s INTO t FROM " + kafka.options("in"))
    assert caught_up(db, "s")
    if "--control" not in sys.argv:
        for deleted in kafka.admin.delete_records([TopicPartition("in", 0, 1)]).values():
            deleted.result(30)
    cluster.kill(1)
    cluster.start(1)
    cluster.wait_whole()
    for partition in range(1, 13):
        kafka.send("in", [{"id": partition}], partition=partition)
    db = cluster.connect()
    is_done, state = caught_up(db, "s", 45), status(db, "s")

verdict(not is_done and f"45 s after a restart the source is {state[:3]}", "it went on")
