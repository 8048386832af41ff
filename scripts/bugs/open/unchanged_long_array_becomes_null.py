"""An update of another column empties a long array that the table keeps as text.

Promise: a source loses no value unasked.
Trigger: Debezium sends NULL for an unchanged long array, in an event without a schema. The row is
older than the source, which has yet to read an array for that column.
Right: the row keeps its array, or the source stops.
Control: the source has read the event that created the row.

Known issue (Lost data): An unchanged long array in a `text` column [becomes NULL] if Debezium sends
no schemas, and the source has yet to read an array for that column. So does one in any column if
the events are flattened. Give the origin `REPLICA IDENTITY FULL`.
"""

import json
import sys

from _kafka import Kafka, caught_up, status, until
from _keep import CONTROL, ask, run, verdict

from lab import Cluster

CURVE = [0.5] * 3000
CREATE = {"op": "c", "before": None, "after": {"id": 1, "site": 7, "curve": CURVE}}
UPDATE = {"op": "u", "before": None, "after": {"id": 1, "site": 8, "curve": None}}
with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    kafka.topic("in")
    kafka.send("in", [({"id": 1}, event) for event in [CREATE] * CONTROL + [UPDATE]])
    run(db, "CREATE TABLE t (id int PRIMARY KEY, site int, curve text)")
    db.execute("INSERT INTO t VALUES (1, 7, %s)", [json.dumps(CURVE)])
    run(db, "CREATE SOURCE s INTO t FROM " + kafka.options("in", envelope="debezium"))
    assert until(lambda: status(db, "s")[0] == "failed" or caught_up(db, "s", 0), 20)
    kept, state = ask(db, "SELECT count(curve) FROM t"), status(db, "s")[0]
verdict(kept != "1" and f"the array is NULL, and the source is {state}", "the row has its array")
