"""Promise: a source applies each change event to its keyed table, or rejects it.

Trigger: the origin's key is `id`. The table's is `(id, ts)`, as a keyed table with a retention needs.
The origin updates one row's `ts`, with a whole `before`, and then deletes that row.
Right: the table is empty, or an event is rejected, or the source fails or is refused. The manual does not ask for equal keys.
Control: the table's key is `id`.
"""

import sys

from _kafka import Kafka, caught_up, status
from _keep import CONTROL, ask, run, verdict

import lab

OLD, NEW = ({"id": 1, "ts": f"2027-01-0{day} 12:00Z", "kwh": 5} for day in (1, 2))
with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    kafka.topic("in")
    events = [
        {"op": "c", "after": OLD},
        {"op": "u", "before": OLD, "after": NEW},
        {"op": "d", "before": NEW},
    ]
    kafka.send("in", [({"id": 1}, event) for event in events])
    run(
        db := cluster.connect(),
        f"CREATE TABLE t (id int, ts timestamptz, kwh int, PRIMARY KEY ({'id' if CONTROL else 'id, ts'}))",
    )
    if ask(db, "CREATE SOURCE s INTO t FROM " + kafka.options("in", envelope="debezium"))[:11] in (
        "ERROR 0A000",
        "ERROR 22023",
    ):
        verdict(None, "the source was refused")
    caught_up(db, "s", 20)
    got, is_told = (
        ask(db, "SELECT * FROM t"),
        ask(db, "SELECT error FROM s_rejects") or status(db, "s")[0] == "failed",
    )

verdict(
    got and not is_told and f"the origin is empty, and the table has {got}, with no reject",
    "the table is empty, or the source has said why not",
)
