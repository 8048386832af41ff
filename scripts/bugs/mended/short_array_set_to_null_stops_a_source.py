"""An update that sets a short array to NULL stops its source, if the origin has many columns.

Promise: each sound change event is applied. Only NULL for a long array is in doubt (docs/kafka.md).
Trigger: the default replica identity. The origin's other columns are small integers, so PostgreSQL
moves nothing out of the row. For `text[]` and `jsonb`, Debezium has a placeholder besides.
Cause: `check_null_is_meant` in crates/ingest/src/records/events.rs takes each field to be as long
as the array, though the event has their values.
Control: the origin has only two columns.
"""

import json
import sys

from _kafka import Kafka, caught_up, status
from _keep import CONTROL, ask, run, verdict

import lab


def case(of, value, width):
    row = {"id": 1} | {f"c{n}": 1 for n in range(0 if CONTROL else width - 2)}
    field = {"field": "a", "type": "string" if of == "jsonb" else "array"}
    schema = {"fields": [{"field": "after", "fields": [field]}]}
    events = [
        ({"id": 1}, {"schema": schema, "payload": {"op": op, "after": row | {"a": it}}})
        for op, it in (("c", value), ("u", None))
    ]
    return f"id int PRIMARY KEY, a {of}", events, "1|NULL"


CASES = {
    "tags": case("text[]", ["residential", "three-phase", "solar", "tariff-night"], 25),
    "weekdays": case("int[]", [1, 2, 3, 4, 5, 6, 7], 25),
    "visits": case("jsonb", json.dumps([{"at": "2027-01-01", "code": 17, "by": "crew"}] * 3), 12),
    "one": case("int[]", [1], 70),
}
with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    db, wrong = cluster.connect(), []
    for name, (columns, records, _) in CASES.items():
        kafka.topic(name)
        kafka.send(name, records)
        run(
            db,
            f"CREATE TABLE {name} ({columns})",
            f"CREATE SOURCE s_{name} INTO {name} FROM " + kafka.options(name, envelope="debezium"),
        )
    for name, (_, _, expected) in CASES.items():
        caught_up(db, f"s_{name}", 6)
        state, rows = status(db, f"s_{name}")[0], ask(db, f"SELECT * FROM {name} ORDER BY 1")
        if (state, rows) != ("running", expected):
            wrong.append(f"{name} is {state}, with {rows[:40]}")
verdict("; ".join(wrong), "all events are applied")
