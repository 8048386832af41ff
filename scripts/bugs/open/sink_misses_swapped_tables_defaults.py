"""Promise: a sink follows a name, and its topic adds up to what has that name.

Trigger: two keyed tables each gained the same column, with different defaults. The second takes the first one's name.
Right: the topic adds up to the second table.
Control: the tables get their rows after the column.
"""

import json
import sys

from _kafka import Kafka, replay, until, verdict

import lab

with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    kafka.topic("out")
    db = cluster.connect()
    for table, ids, default in (("prices", "(1), (2)", "NOK"), ("next_prices", "(1), (3)", "EUR")):
        db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY)")
        steps = [
            f"INSERT INTO {table} VALUES {ids}",
            f"ALTER TABLE {table} ADD unit text DEFAULT '{default}'",
        ]
        for step in reversed(steps) if "--control" in sys.argv else steps:
            db.execute(step)
    db.execute("CREATE SINK s FROM prices INTO " + kafka.options("out"))
    assert until(lambda: len(replay(kafka.read("out"))) == 2, 40)
    db.execute(
        "BEGIN; ALTER TABLE prices RENAME TO old; ALTER TABLE next_prices RENAME TO prices; COMMIT"
    )
    assert until(lambda: any('"id": 3' in row for row in replay(kafka.read("out"))), 30)
    table = {
        json.dumps({"id": id, "unit": unit}): 1 for id, unit in db.execute("SELECT * FROM prices")
    }
    topic = replay(kafka.read("out"))

verdict(
    topic != table and f"the table has {table}, and its topic adds up to {topic}",
    "the topic adds up to the table",
)
