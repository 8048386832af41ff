"""Promise: a sink goes on after a node's restart.

Trigger: its login may write its topic and use the transactional ids `tidemark-sink-*`, which is all
that docs/kafka.md asks for. It works until its node restarts.
Right: it goes on, or the missing right is told at the start.
Control: the login may read the topic too.
"""

import sys

import psycopg
from _kafka import HOST, Kafka, replay, until, verdict
from confluent_kafka.admin import AclBinding

import lab

SETTINGS = {
    "listeners": f"PLAINTEXT://{HOST}:9091,CONTROLLER://{HOST}:9191,SASL_PLAINTEXT://{HOST}:9302",
    "listener.security.protocol.map": "CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT",
    "sasl.enabled.mechanisms": "PLAIN",
    "listener.name.sasl_plaintext.plain.sasl.jaas.config": 'org.apache.kafka.common.security.plain.PlainLoginModule required user_u="pw";',
    "authorizer.class.name": "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
    "super.users": "User:ANONYMOUS",
}
LOGIN = {"brokers": f"{HOST}:9302", "sasl": "plain", "user": "u", "password": "pw", "tls": "false"}
RIGHTS = [("TOPIC", "out", "WRITE"), ("TRANSACTIONAL_ID", "tidemark-sink-", "WRITE")]
RIGHTS += [("TOPIC", "out", "READ")] * ("--control" in sys.argv)

with Kafka(1, SETTINGS) as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    rules = [
        AclBinding(kind, name, "PREFIXED", "User:u", "*", right, "ALLOW")
        for kind, name, right in RIGHTS
    ]
    for made in kafka.admin.create_acls(rules).values():
        made.result(30)
    kafka.topic("out")
    db = cluster.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY)")
    db.execute("INSERT INTO t VALUES (1)")
    try:
        db.execute("CREATE SINK s FROM t INTO " + kafka.options("out", **LOGIN))
    except psycopg.errors.InvalidAuthorizationSpecification:
        verdict(None, "the missing right is told at the start")
    assert until(lambda: replay(kafka.read("out")), 40)
    cluster.kill(1)
    cluster.start(1)
    cluster.wait_whole()
    db = cluster.connect()
    db.execute("INSERT INTO t VALUES (2)")
    is_sent = until(lambda: len(replay(kafka.read("out"))) == 2, 40)
    state = db.execute("SELECT state, error FROM system.sinks").fetchone()

verdict(
    not is_sent and f"40 s after a restart the sink has sent nothing more, and is {state}",
    "it went on",
)
