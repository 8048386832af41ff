"""Promise: and docs/operations.md: a few wrong clocks do no harm.

Trigger: one node's clock of three is two hours ahead, as one that keeps local time is. There are 18 sinks.
Right: each of them sends the next row.
Control: no clock is wrong.
"""

import sys
import time

from _kafka import Kafka, replay, until, verdict

import lab

with Kafka() as kafka, lab.Cluster(sys.argv[1], clocks=True) as cluster:
    db, names = cluster.connect(), [f"s{n}" for n in range(18)]
    db.execute("CREATE TABLE t (id int PRIMARY KEY)")
    for name in names:
        kafka.topic(name)
        db.execute(f"CREATE SINK {name} FROM t INTO " + kafka.options(name))
    assert until(
        lambda: db.execute("SELECT count(lag_epochs) FROM system.sinks").fetchone() == (18,), 60
    )
    cluster.set_clock(2, 0 if "--control" in sys.argv else 7200)
    time.sleep(3)
    db.execute("INSERT INTO t VALUES (1)")
    time.sleep(30)
    silent = sum(not replay(kafka.read(name)) for name in names)
    (error,) = db.execute("SELECT max(error) FROM system.sinks").fetchone()

verdict(
    silent and f"after 30 s, {silent} of 18 sinks have not sent the row: {error}", "all 18 sent it"
)
