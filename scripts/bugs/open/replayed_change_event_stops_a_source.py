"""Debezium's replay after a crash of Connect stops a source for good, until an operator accepts it.

Promise: a source goes on by itself through ordinary faults. Debezium delivers at least once.
Trigger: a row with a long value is updated and deleted, and both events are sent again. The repeated
update has the placeholder, and its row is gone. The events are made up, in Debezium's form.
Right: the table ends like its origin, with row 2 alone.
Control: nothing is sent again.
"""

import sys

from _kafka import Kafka, caught_up, status
from _keep import CONTROL, ask, run, verdict

import lab


def event(op, lsn, n, note):
    row = {"id": n, "note": note}
    side = "before" if op == "d" else "after"
    return {"id": n}, {"before": None, "after": None, side: row, "op": op, "source": {"lsn": lsn}}


with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    kafka.topic("in")
    last = [event("u", 2, 1, "__debezium_unavailable_value"), event("d", 3, 1, None)]
    last *= 1 if CONTROL else 2
    kafka.send("in", [event("c", 1, 1, "long" * 999), *last, event("c", 4, 2, "new")])
    run(
        db := cluster.connect(),
        "CREATE TABLE t (id int PRIMARY KEY, note text)",
        "CREATE SOURCE s INTO t FROM " + kafka.options("in", envelope="debezium"),
    )
    caught_up(db, "s", 10)
    got, state = ask(db, "TABLE t"), status(db, "s")
verdict(got != "2|new" and f"the table has [{got}], and the source is {state[0]}: {state[2]}", got)
