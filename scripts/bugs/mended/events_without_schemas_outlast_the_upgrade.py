"""A source of 0.4.0 whose change events have no schemas loses none of them at the upgrade.

Promise: it waits during the upgrade, stops when that is finished, and goes on once it has a schema.
Needs BINARY_0_4.
"""

import json
import os
import sys

from _change import restart_all
from _kafka import Kafka, caught_up, status, until
from _keep import ask, run, verdict
from _upgrade import finish_upgrade

from lab import Cluster

SCHEMA = {"fields": [{"field": "after", "fields": [{"field": "id"}, {"field": "kw"}]}]}


def send(op, kw):
    kafka.send("in", [({"id": 1}, {"op": op, "after": {"id": 1, "kw": kw}})])


def says(text):
    return until(lambda: text in (status(db, "s")[2] or ""), 90)


with Kafka() as kafka, Cluster(os.environ["BINARY_0_4"], nodes=1) as cluster:
    kafka.topic("in")
    send("c", 1)
    run(
        db := cluster.connect(),
        "ALTER SYSTEM SET finish_upgrade_after = '3 days'",
        "CREATE TABLE t (id int PRIMARY KEY, kw int)",
        "CREATE SOURCE s INTO t FROM " + kafka.options("in", envelope="debezium"),
    )
    assert caught_up(db, "s")
    restart_all(cluster, sys.argv[1])
    send("u", 2)
    db = cluster.connect()
    assert says("until the upgrade is finished"), status(db, "s")
    finish_upgrade(cluster)
    db = cluster.connect()
    assert says("cannot be applied"), status(db, "s")
    run(db, f"ALTER SOURCE s SET (schema = '{json.dumps(SCHEMA)}')", "ALTER SOURCE s ACCEPT")
    caught_up(db, "s", 90)
    found = ask(db, "SELECT kw, (SELECT count(*) FROM s_rejects) FROM t")
verdict(found != "2|0" and f"expected 2|0, got {found}", found)
