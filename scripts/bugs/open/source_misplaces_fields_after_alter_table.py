"""After an ALTER TABLE, a source silently drops a field that it used to save, or saves it in another column.

Promise: fields fill the columns of their names, and a source's records may keep a column's old name.
Trigger: the same record comes before and after (1) a column is renamed twice, through a name that looks
like its first; (2) it takes another's former name; (3) a column is added whose name looks like its own;
(4) `_id` is dropped beside `id`.
Right: the second row equals the first, or the ALTER TABLE is refused.
Control: the new names look like no other, and another column is dropped.
Cause: a field with two likely columns or former names is left out without a reject, even if both mean one
column; a former name yields to any present one; and a dropped name is forgotten
(crates/ingest/src/names.rs:11, records/mod.rs:211, :221).
"""

import json
import sys
import time

import psycopg
from _kafka import Kafka

from lab import Cluster

CONTROL = "--control" in sys.argv
CASES = [
    (
        "meter_id int",
        {"meterId": 7},
        "RENAME meter_id TO meterid; RENAME meterid TO meter",
        ("meterid", "device"),
        "*",
    ),
    (
        "kwh int, net int",
        {"kwh": 5, "net": 4},
        "RENAME kwh TO gross; RENAME net TO kwh",
        ("TO kwh", "TO rest"),
        "*",
    ),
    ("meter_id int", {"meterId": 7}, "ADD _meter_id int", ("_meter_id", "other"), "*"),
    ("id int, _id int, spare int", {"_id": 9}, "DROP _id", ("_id", "spare"), "n, id"),
]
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
    for index, (columns, record, actions, control, shown) in enumerate(CASES):
        table = f"t{index + 1}"
        db.execute(f"CREATE TABLE {table} (n int, {columns})")
        send(table, {"n": 1} | record)
        start(table)
        try:
            for action in (actions.replace(*control) if CONTROL else actions).split("; "):
                db.execute(f"ALTER TABLE {table} {action}")
        except psycopg.errors.DependentObjectsStillExist:
            continue
        time.sleep(1)
        send(table, {"n": 2} | record)
        rows(table)
        first, *later = db.execute(f"SELECT {shown} FROM {table} ORDER BY n").fetchall()
        if [row[1:] for row in later] != [first[1:]]:
            wrong.append(f"after {actions}, expected a row like {first}, got {later}")
if wrong:
    print("BUG: " + "; ".join(wrong))
    sys.exit(1)
print("HOLDS: each field fills the column that it filled before")
