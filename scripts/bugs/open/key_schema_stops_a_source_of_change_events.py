"""An Avro source of change events stops if its login may not read the schema of keys that it has no use for.

Promise: a program that follows the docs of 0.3.0 keeps working.
Trigger: the events have an envelope and no tombstones, and the registry gives 403 for the keys' schema.
Control: the login may read that schema.

Known issue (Writes): An Avro source with Debezium's envelope [waits while its login may not read
the schema of the keys], even if no event needs it. Grant that right.
"""

import sys
from http.server import BaseHTTPRequestHandler as Handler

from _kafka import Kafka, Registry, caught_up, status
from _keep import CONTROL, ask, run, verdict

from lab import Cluster


def schema(name, **fields):
    return {
        "type": "record",
        "name": name,
        "fields": [{"name": k, "type": v} for k, v in fields.items()],
    }


send = Handler.send_response
Handler.send_response = lambda it, code: send(
    it, 403 if it.path.endswith("/ids/1") and not CONTROL else code
)
with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    registry = Registry()
    key = registry.add(schema("k", id="int"))
    value = registry.add(schema("v", op="string", after=schema("row", id="int")))
    kafka.topic("in")
    kafka.send("in", [(key({"id": n}), value({"op": "c", "after": {"id": n}})) for n in (1, 2)])
    run(db, "CREATE TABLE t (id int PRIMARY KEY)")
    run(
        db,
        "CREATE SOURCE s INTO t FROM "
        + kafka.options("in", "avro", registry=registry.url, envelope="debezium"),
    )
    caught_up(db, "s", 15)
    found, state = ask(db, "SELECT id FROM t ORDER BY 1"), status(db, "s")[:3]
verdict(found != "1, 2" and f"the table has [{found}], and the source is {state}", found)
