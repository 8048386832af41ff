"""Promise: what depends on a relation follows its rename, and a table is read only by those who
were granted that. A sink follows a name so as to outlast a replacement.

Trigger: an administrator renames a view that has a sink. That gives no error or notice, as DROP would.
An ordinary role later creates a private keyed table under the free name.
Right: the rename is refused, or the sink follows the view, or stops. The topic gets none of that
role's rows.
Control: the role's table has another name.
"""

import sys

from _kafka import Kafka, until
from _roles import CONTROL, attempt, login, run, users, verdict

from lab import Cluster

OWN = "notes" if CONTROL else "alarms"
with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster:
    kafka.topic("out")
    admin = cluster.connect()
    users(admin, "ann")
    run(
        admin,
        "GRANT CREATE ON SCHEMA public TO ann",
        "CREATE TABLE readings (kw int)",
        "INSERT INTO readings VALUES (900)",
    )
    run(admin, "CREATE MATERIALIZED VIEW alarms AS SELECT * FROM readings WHERE kw > 500")
    run(admin, f"CREATE SINK alarms FROM alarms INTO {kafka.options('out')}")
    assert until(lambda: kafka.read("out"), 60)
    print(attempt(admin, "ALTER MATERIALIZED VIEW alarms RENAME TO overloads"))
    print(
        attempt(
            login(cluster, "ann"),
            f"CREATE TABLE {OWN} (note text PRIMARY KEY); INSERT INTO {OWN} VALUES ('private')",
        )
    )
    sent = until(lambda: [it for it in kafka.read("out") if b"private" in it], 20)
verdict(
    [f"expected none of the role's rows in the topic, but it has {sent}"] * bool(sent),
    "the topic has none of the role's rows",
)
