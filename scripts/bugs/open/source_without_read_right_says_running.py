"""Promise: a source that cannot save a record stops and says so.

Trigger: Kafka lets the source describe its topic, but not read it.
Right: CREATE SOURCE is refused, or `system.sources` has an error within 45 s.
Control: it may read, and saves the record.
"""

import sys

from _kafka import Kafka, status, until
from _keep import CONTROL, ask, run, verdict
from confluent_kafka.admin import (
    AclBinding,
    AclOperation,
    AclPermissionType,
    ResourcePatternType,
    ResourceType,
)

import lab

SETTINGS = {
    "authorizer.class.name": "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
    "allow.everyone.if.no.acl.found": "true",
}
with Kafka(settings=SETTINGS) as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    kafka.topic("in")
    kafka.send("in", [{"id": 1}])
    right = AclOperation.READ if CONTROL else AclOperation.DESCRIBE
    rule = AclBinding(
        ResourceType.TOPIC,
        "in",
        ResourcePatternType.LITERAL,
        "User:ANONYMOUS",
        "*",
        right,
        AclPermissionType.ALLOW,
    )
    kafka.admin.create_acls([rule])[rule].result(30)
    lab.time.sleep(1)
    run(db := cluster.connect(), "CREATE TABLE t (id int)")
    refusal = ask(db, "CREATE SOURCE s INTO t FROM " + kafka.options("in"))
    is_right = refusal or until(lambda: (now := status(db, "s"))[2] or now[1] == 0, 45)
    got = refusal or status(db, "s")[:3]

verdict(not is_right and f"after 45 s its state, lag and error are {got}", f"{got}")
