"""A table whose key is wider than its origin's keeps the old row after Debezium's update.

Promise: a source applies each change event to its keyed table, or stops and says why.
Trigger: the origin's key is `id`, and the table's `(id, ts)`. An update changes `ts`. It has no
`before`, as under PostgreSQL's default replica identity.
Right: the table has one row, or the source fails.
Control: the event has a whole `before`, as under REPLICA IDENTITY FULL.
"""

import sys

from _kafka import Kafka, caught_up, status
from _keep import CONTROL, ask, run, verdict

from lab import Cluster

OLD, NEW = ({"id": 1, "ts": f"2027-01-0{day} 12:00Z"} for day in (1, 2))
EVENTS = [{"op": "c", "after": OLD}, {"op": "u", "before": OLD if CONTROL else None, "after": NEW}]
with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    kafka.topic("in")
    kafka.send("in", [({"id": 1}, event) for event in EVENTS])
    run(db, "CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts))")
    run(db, "CREATE SOURCE s INTO t FROM " + kafka.options("in", envelope="debezium"))
    assert caught_up(db, "s") or status(db, "s")[0] == "failed"
    count, state = ask(db, "SELECT count(*) FROM t"), status(db, "s")[0]
outcome = f"the origin has 1 row and the table {count}; the source is {state}"
verdict(count != "1" and state != "failed" and outcome, outcome)
