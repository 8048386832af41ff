"""Until an upgrade is finished, a sink publishes another role's table that takes its view's old name.

Promise: a table is read only by those who were granted that.
Trigger: all nodes run this release, but the upgrade from 0.4.0 is not finished. A view with a sink is
renamed, and an ordinary role creates a private keyed table under the free name.
Right: the topic gets none of that role's rows. The role can still swap views of its own.
Control: the upgrade is finished first.
Needs BINARY_0_4.
"""

import os
import sys

from _change import restart_all
from _kafka import Kafka, until
from _roles import CONTROL, attempt, login, run, users, verdict
from _upgrade import finish_upgrade

from lab import Cluster

OWN = "CREATE TABLE alarms (note text PRIMARY KEY); INSERT INTO alarms VALUES ('private')"
with Kafka() as kafka, Cluster(os.environ["BINARY_0_4"], nodes=1) as cluster:
    kafka.topic("out")
    run(cluster.connect(), "ALTER SYSTEM SET finish_upgrade_after = '3 days'")
    finish_upgrade(cluster) if CONTROL else restart_all(cluster, sys.argv[1])
    users(db := cluster.connect(), "ann")
    run(
        db,
        "GRANT CREATE ON SCHEMA public TO ann",
        "CREATE TABLE readings AS SELECT 900 AS kw",
        "CREATE MATERIALIZED VIEW alarms AS SELECT * FROM readings WHERE kw > 500",
        "CREATE SINK s FROM alarms INTO " + kafka.options("out"),
    )
    assert until(lambda: kafka.read("out"), 40)
    ann = login(cluster, "ann")
    run(db, "GRANT SELECT ON readings TO ann")
    run(ann, "CREATE MATERIALIZED VIEW own AS TABLE readings")
    run(ann, "CREATE MATERIALIZED VIEW next AS TABLE readings")
    kafka.topic("own")
    run(db, "CREATE SINK own FROM own INTO " + kafka.options("own"))
    run(ann, "BEGIN", "ALTER TABLE own RENAME TO old", "ALTER TABLE next RENAME TO own", "COMMIT")
    print(attempt(db, "ALTER MATERIALIZED VIEW alarms RENAME TO overloads"))
    print(attempt(ann, OWN))
    sent = until(lambda: [it for it in kafka.read("out") if b"private" in it], 20)
verdict([f"the topic has {sent}"] * bool(sent), "the topic has none of the role's rows")
