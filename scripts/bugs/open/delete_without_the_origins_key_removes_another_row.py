"""A change event's delete removes another row, and keeps its own, if no column has the origin's key.

Promise: docs/kafka.md, "each event is applied, or the source stops just before it".
Trigger: the table is keyed by a column that the origin does not log, so a delete has zero there.
Right: the source stops, or only the row 7 is gone.
Control: the table has the column id too.

Known issue (Lost data): A Debezium delete [can remove the row whose key is zero or empty, and keep
its own], if the table has another key than its origin, and no column for the origin's. Give the
origin `REPLICA IDENTITY FULL`.
"""

import sys

from _kafka import Kafka, caught_up, status
from _keep import CONTROL, ask, run, verdict

from lab import Cluster


def event(op, id, serial):
    return {"id": id}, {"op": op, "before" if op == "d" else "after": {"id": id, "serial": serial}}


with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    kafka.topic("in")
    kafka.send("in", [event("c", 1, 0), event("c", 2, 7), event("d", 2, 0)])
    run(db, "CREATE TABLE t (serial int PRIMARY KEY" + (", id int)" if CONTROL else ")"))
    run(db, "CREATE SOURCE s INTO t FROM " + kafka.options("in", envelope="debezium"))
    caught_up(db, "s", 10)
    found, state = ask(db, "SELECT serial FROM t ORDER BY 1"), status(db, "s")[0]
said = f"the table has [{found}], and the source is {state}"
verdict(found == "7" and said, said)
