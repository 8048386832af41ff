"""If a table has a column named `payload`, a source saves NULL in all others for Kafka Connect's records.

Promise: a record's fields fill the columns of their names, or it is rejected.
Trigger: records have Connect's default form, {"schema": ..., "payload": {row}}, and the table has a
column `payload`, as outbox and event tables do.
Right: the row has its id and its own payload, or the record is rejected.
Control: the field and the column are named `body`.
Cause: the column's name alone turns unwrapping off, even beside a schema of type struct
(crates/ingest/src/records/json.rs:131).
"""

import json
import sys
import time

from _kafka import Kafka

from lab import Cluster

CONTROL = "--control" in sys.argv
broker = Kafka(settings={"auto.create.topics.enable": "true"})


def send(topic, value):
    producer.produce(topic, value if isinstance(value, str) else json.dumps(value))
    assert producer.flush(80) == 0


def start(name):
    options = f"brokers = '{broker.brokers}', topic = '{name}', format = 'json'"
    db.execute(f"CREATE SOURCE {name} INTO {name} FROM KAFKA ({options})")
    rows(name)


def rows(name):
    """The table's rows, once its source has read everything."""
    lag, deadline = "SELECT lag_records FROM system.sources WHERE name = %s", time.time() + 40
    while db.execute(lag, [name]).fetchone()[0] != 0:
        assert time.time() < deadline, "the source does not catch up"
        time.sleep(0.2)
    db.execute("FLUSH")
    return db.execute(f"SELECT * FROM {name} ORDER BY 1").fetchall()


wrong = []
with Cluster(sys.argv[1], nodes=1) as cluster, broker:
    producer = broker.producer()
    db = cluster.connect()
    name = "body" if CONTROL else "payload"
    db.execute(f"CREATE TABLE events (id int, {name} text)")
    fields = [{"field": "id", "type": "int32"}, {"field": name, "type": "string"}]
    schema = {"type": "struct", "fields": fields, "optional": False}
    send("events", {"schema": schema, "payload": {"id": 1, name: "hello"}})
    start("events")
    found = rows("events")
    is_rejected = db.execute("SELECT count(*) FROM events_rejects").fetchone()[0]
    if found != ([] if is_rejected else [(1, "hello")]):
        wrong.append(f"expected (1, 'hello') or a reject, got {found}")
if wrong:
    print("BUG: " + "; ".join(wrong))
    sys.exit(1)
print("HOLDS: the record has not lost its fields")
