"""A source that was altered to CSV rejects every record after ADD COLUMN, or shifts its values.

Promise: a source saves each sound record, and a column that a CSV source fills cannot be dropped.
Trigger: ALTER SOURCE SET (format = 'csv'), without `columns`. RESET (columns) does the same.
Right: as for a source that was created for CSV, the drop gets 2BP01, and the new column stays NULL.
Control: the ALTER SOURCE also lists the columns.
Cause: only CREATE SOURCE stores the list of columns (crates/kafka/src/commands.rs:153, against :177).
"""

import contextlib
import json
import sys
import time

import psycopg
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
    for table, drops in [("widened", False), ("shifted", True)]:
        db.execute(f"CREATE TABLE {table} (id int, volts int, kwh int)")
        send(table, {"id": 1, "volts": 230, "kwh": 5})
        start(table)
        listed = ", columns = 'id, volts, kwh'" if CONTROL else ""
        db.execute(f"ALTER SOURCE {table} SET (format = 'csv'{listed})")
        if drops:
            with contextlib.suppress(psycopg.errors.DependentObjectsStillExist):
                db.execute(f"ALTER TABLE {table} DROP volts")
        db.execute(f"ALTER TABLE {table} ADD price int")
        time.sleep(2)
        send(table, "2,230,5")
        rows(table)
        found = db.execute(f"SELECT kwh, price FROM {table} WHERE id = 2").fetchall()
        if found != [(5, None)]:
            wrong.append(f"{table}: expected 5 kWh and no price, got {found}")
if wrong:
    print("BUG: " + "; ".join(wrong))
    sys.exit(1)
print("HOLDS: the fields keep their columns")
