"""A table whose key is wider than its origin's keeps a row that Debezium has deleted.

Promise: each change event is applied, or the source stops just before it (docs/kafka.md).
Trigger: the origin's key is `id`, and the table's `(id, site)`. The deletion's `before` has 5 for
`site`, as Debezium gives a column with NOT NULL DEFAULT 5 under the default replica identity.
The events have no schema, which would name that default.
Right: the table is empty, or the source fails.
Control: the event has a whole `before`, as under REPLICA IDENTITY FULL.

Known issue (Wrong answers): A source [keeps a deleted row] if the table's key adds a column that
has a constant default at Debezium's origin, and the events have no schemas. Give the origin
`REPLICA IDENTITY FULL`.
"""

import sys

from _kafka import Kafka, caught_up, status
from _keep import CONTROL, ask, run, verdict

from lab import Cluster

ROW = {"id": 1, "site": 7}
EVENTS = [
    {"op": "c", "before": None, "after": ROW},
    {"op": "d", "before": ROW if CONTROL else ROW | {"site": 5}, "after": None},
]
with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    kafka.topic("in")
    kafka.send("in", [({"id": 1}, event) for event in EVENTS])
    run(
        db,
        "CREATE TABLE t (id int, site int, PRIMARY KEY (id, site))",
        "CREATE SOURCE s INTO t FROM " + kafka.options("in", envelope="debezium"),
    )
    caught_up(db, "s", 20)
    found, state = ask(db, "SELECT * FROM t"), status(db, "s")[0]
verdict(
    state == "running" and found and f"the row {found} stays", "it is gone, or the source stops"
)
