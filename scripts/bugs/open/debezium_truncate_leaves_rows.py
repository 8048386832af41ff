"""Promise: a source with `envelope = 'debezium'` keeps its table equal to its origin, or stops and says so.

Trigger: the origin has rows 1 and 2, is truncated, and gets row 3.
Right: the table has only row 3, or the source fails before it. docs/kafka.md admits that `TRUNCATE` events are rejected.
Control: the origin deletes its rows one by one.
"""

import sys

from _kafka import Kafka, caught_up, status
from _keep import CONTROL, ask, run, verdict

import lab

with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    kafka.topic("in")
    emptying = [{"op": "d", "before": {"id": id}} for id in (1, 2)] if CONTROL else [{"op": "t"}]
    created = [{"op": "c", "after": {"id": id}} for id in (1, 2, 3)]
    kafka.send("in", created[:2] + emptying + created[2:])
    run(
        db := cluster.connect(),
        "CREATE TABLE t (id int PRIMARY KEY)",
        "CREATE SOURCE s INTO t FROM " + kafka.options("in", envelope="debezium"),
    )
    caught_up(db, "s", 20)
    got, state = ask(db, "SELECT id FROM t ORDER BY 1"), status(db, "s")[0]

verdict(
    got != "3"
    and state != "failed"
    and f"the origin has 3, and the table {got}; the source is {state}",
    f"{got}; {state}",
)
