"""Promise: `DROP SINK` ends a sink.

Trigger: a row is inserted just after `DROP SINK` has returned. This is done for 20 sinks.
Right: no topic gets that row, and none is left with an open transaction, which stops the next sink for a minute.
Control: the INSERT waits for a second.
"""

import sys
import time

from _kafka import Kafka, replay, until, verdict

import lab

with Kafka() as kafka, lab.Cluster(sys.argv[1]) as cluster:
    db, names = cluster.connect(), [f"s{n}" for n in range(20)]
    for name in names:
        kafka.topic(name)
        db.execute(f"CREATE TABLE {name} (id int PRIMARY KEY)")
        db.execute(f"CREATE SINK {name} FROM {name} INTO " + kafka.options(name))
    assert until(
        lambda: db.execute("SELECT count(lag_epochs) FROM system.sinks").fetchone() == (20,), 60
    )
    for name in names:
        db.execute(f"DROP SINK {name}")
        time.sleep(1 if "--control" in sys.argv else 0)
        db.execute(f"INSERT INTO {name} VALUES (1)")
        time.sleep(0.23)
    sent = sum(bool(replay(kafka.read(name))) for name in names)
    for name in names:
        db.execute(f"CREATE SINK {name} FROM {name} INTO " + kafka.options(name))
    query = "SELECT error FROM system.sinks WHERE lag_epochs IS NULL"
    until(lambda: not db.execute(query).fetchall(), 18)
    stuck = db.execute(query).fetchall()

verdict(
    (sent or stuck)
    and f"{sent} of 20 dropped sinks sent a later row, and {len(stuck)} successors cannot start {set(stuck) or ''}",
    "all 20 ended at their DROP",
)
