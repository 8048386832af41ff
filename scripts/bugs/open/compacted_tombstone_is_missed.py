"""A source of 0.3.0 keeps a deleted row if it may not ask how long Kafka keeps tombstones.

Promise: if Kafka drops records that were not read, the source fails and says so.
Trigger: its login lacks DescribeConfigs, so it goes by Kafka's default of a day. The topic keeps
tombstones for a second. One comes and goes while the upgraded node is down.
Right: the row is gone, or the source fails.
Control: the login has that right.
Needs BINARY_0_3.

Known issue (Wrong answers): A source that 0.3.0 created, and whose login lacks `DescribeConfigs`,
[misses a tombstone] that Kafka keeps for less than a day.
"""

import os
import time

from _kafka import Kafka, caught_up, status, until
from _keep import CONTROL, ask, run, verdict
from _upgrade import finish_upgrade
from confluent_kafka import admin

from lab import Cluster

BROKER = {
    "authorizer.class.name": "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
    "allow.everyone.if.no.acl.found": "true",
}
TOPIC = {
    "cleanup.policy": "compact",
    "segment.ms": "500",
    "min.cleanable.dirty.ratio": "0.01",
    "delete.retention.ms": "1000",
}


def is_compacted():
    kafka.send("in", [({"id": 2}, {"id": 2})])
    time.sleep(0.5)
    return set(kafka.read("in")) == {b'{"id": 2}'}


with Kafka(settings=BROKER) as kafka, Cluster(os.environ["BINARY_0_3"], nodes=1) as cluster:
    kafka.topic("in", 1, TOPIC)
    topic = (admin.ResourceType.TOPIC, "in", admin.ResourcePatternType.LITERAL)
    rules = [
        admin.AclBinding(*topic, "User:*", "*", right, admin.AclPermissionType.ALLOW)
        for right in map(admin.AclOperation.__getitem__, ["ALL"] if CONTROL else ["READ", "WRITE"])
    ]
    for done in kafka.admin.create_acls(rules).values():
        done.result(20)
    kafka.send("in", [({"id": n}, {"id": n}) for n in (1, 2)])
    run(db := cluster.connect(), "CREATE TABLE t (id int PRIMARY KEY)")
    run(db, "CREATE SOURCE s INTO t FROM " + kafka.options("in"))
    assert caught_up(db, "s")
    finish_upgrade(cluster)
    cluster.kill(1)
    kafka.send("in", [({"id": 1}, None)])
    assert until(is_compacted, 30)
    kafka.send("in", [({"id": 3}, {"id": 3})])
    cluster.start(1)
    cluster.wait_whole()
    db = cluster.connect()
    assert until(lambda: status(db, "s")[0] == "failed" or ask(db, "TABLE t").count("3"), 30)
    found, state = ask(db, "TABLE t ORDER BY 1"), status(db, "s")[0]
told = f"the table has {found}, and the source is {state}"
verdict(found != "2, 3" and state != "failed" and f"1 was deleted, but {told}", told)
