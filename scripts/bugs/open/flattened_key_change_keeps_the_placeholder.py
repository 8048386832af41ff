"""After a change of the origin's key, a flattened row has Debezium's placeholder for its long value.

Promise: a source loses no value unasked.
Trigger: Debezium sends that change as a delete and a create, which lacks the unchanged long value.
The header that marks such a create, `__debezium.oldkey`, has been dropped on the way.
Right: the new row has the value, or the source stops.
Control: the create has the value, as under REPLICA IDENTITY FULL.

Known issue (Lost data): If Debezium's events are flattened, a row that is older than its source, or
whose key changes while the records' headers are dropped, [gets the placeholder for an unchanged
long value]. Give the origin `REPLICA IDENTITY FULL`.
"""

import sys

from _kafka import Kafka, caught_up, status
from _keep import CONTROL, ask, run, verdict

from lab import Cluster

DOC = "long" if CONTROL else "__debezium_unavailable_value"
with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    kafka.topic("in")
    kafka.send("in", [("1", {"id": 1, "doc": "long"}), ("1", None), ("2", {"id": 2, "doc": DOC})])
    run(db, "CREATE TABLE t (id int PRIMARY KEY, doc text)")
    run(db, "CREATE SOURCE s INTO t FROM " + kafka.options("in"))
    caught_up(db, "s", 10)
    found, state = ask(db, "TABLE t"), status(db, "s")[0]
verdict(found != "2|long" and state == "running" and f"the table has {found}", f"{found}, {state}")
