"""A Debezium source doubles an updated row, and runs on.

Promise: each change event is applied, or the source stops just before it (docs/kafka.md).
Trigger: the origin has the default replica identity, so an update has no old row. The table's key is
another unique column than the origin's, such as a meter's number, and the update changes it.
Right: the table is like the origin, or the source fails.
Control: the events have a whole `before`, as under REPLICA IDENTITY FULL.

Known issue (Wrong answers): A source [doubles an updated row] if the table's key is another column
than that of Debezium's origin, and changes. Give the origin `REPLICA IDENTITY FULL`.
"""

import sys

from _kafka import Kafka, status, until
from _keep import CONTROL, run, verdict

from lab import Cluster


def event(op, old, new):
    before, after = (it and dict(zip(("id", "meter"), it, strict=True)) for it in (old, new))
    if before and not CONTROL:
        before = before | {"meter": 0} if op == "d" else None
    return {"op": op, "before": before, "after": after}


UPDATE = [("c", None, (1, 10)), ("u", (1, 10), (1, 11))], [(1, 11)]
CASES = {
    "other_update": ("meter", lambda it: {"id": it}, *UPDATE),
}
wrong = []
with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    for name, (key, key_of, changes, origin) in CASES.items():
        kafka.topic(name)
        kafka.send(name, [(key_of((it[1] or it[2])[0]), event(*it)) for it in changes])
        run(
            db,
            f"CREATE TABLE {name} (id int, meter int, PRIMARY KEY ({key}))",
            f"CREATE SOURCE {name} INTO {name} FROM " + kafka.options(name, envelope="debezium"),
        )
        assert until(lambda it=name: status(db, it)[1] == 0 or status(db, it)[0] == "failed", 20)
        run(db, "FLUSH")
        found = db.execute(f"SELECT * FROM {name} ORDER BY 1, 2").fetchall()
        if found != origin and status(db, name)[0] == "running":
            wrong.append(f"{name} has {found}, and its origin {origin}")
verdict("; ".join(wrong), "each table is like its origin, or its source has stopped")
