"""A delete of Debezium is applied, and the tombstone after it goes to the rejects.

Promise: the rejects have only records that need a person's care.
Trigger: StringConverter for keys, and a table keyed by one text.
Control: a JSON key.

Known issue (Writes): With keys from `StringConverter`, each of Debezium's deletes is applied, but
[its tombstone goes to the rejects]. Send keys as JSON or Avro.
"""

import sys

from _kafka import Kafka, caught_up, status
from _keep import CONTROL, ask, run, verdict

from lab import Cluster

KEY, ROW = {"id": "a"} if CONTROL else "Struct{id=a}", {"id": "a"}
RECORDS = [(KEY, {"op": "c", "after": ROW}), (KEY, {"op": "d", "before": ROW}), (KEY, None)]
with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    kafka.topic("in")
    kafka.send("in", RECORDS)
    run(db, "CREATE TABLE t (id text PRIMARY KEY)")
    run(db, "CREATE SOURCE s INTO t FROM " + kafka.options("in", envelope="debezium"))
    caught_up(db, "s", 10)
    found, state = ask(db, "TABLE t ORDER BY 1"), status(db, "s")[0]
    rejects = ask(db, "SELECT error FROM s_rejects")
said = f"the table has [{found}], the rejects [{rejects}], and the source is {state}"
verdict(rejects and said, said)
