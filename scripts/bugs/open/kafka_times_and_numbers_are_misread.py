"""Promise: a record's value reaches its column as it is, or the record is rejected.

Trigger: one record for each case, read by a source in Europe/Berlin.
- Debezium's `MicroTimestamp`, which has no zone, for a `timestamptz`: in JSON and in Avro.
- An Avro schema in namespace `b` that names `Pos`, and refers to both `a.Pos` and `b.Pos`.
- An Avro decimal with a negative scale, as of PostgreSQL's `numeric(5,-2)`.
- A broken Avro record, which takes branch 7 of a union of two.
- `ALTER SOURCE ... RESET (time_zone)`, whose default is the creator's zone.
Right: the listed value, or a reject.
Control: times as text, the full name, a scale of 0, branch 1, and no RESET.
"""

import json
import struct
import sys
import time

from _kafka import Kafka, Registry, caught_up
from _keep import CONTROL, ask, run, verdict

import lab

NOON, ZONELESS = 1768478400000000, "io.debezium.time.MicroTimestamp"
TEXT, BERLIN = "2026-01-15 12:00:00", "2026-01-15 12:00:00+01"


def record(name, **fields):
    space, _, name = name.rpartition(".")
    return {
        "type": "record",
        "name": name,
        "namespace": space or "lab",
        "fields": [{"name": k, "type": v} for k, v in fields.items()],
    }


with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    db, registry, wrong = cluster.connect(), Registry(), []
    avro, debezium = (
        {"format": "avro", "registry": registry.url},
        {"envelope": "debezium", "time_unit": "us"},
    )
    schema = {
        "fields": [
            {"field": "after", "fields": [{"field": "v", "type": "int64", "name": ZONELESS}]}
        ]
    }
    in_json = (
        {"op": "c", "after": {"id": 1, "v": TEXT}}
        if CONTROL
        else {"schema": schema, "payload": {"op": "c", "after": {"id": 1, "v": NOON}}}
    )
    in_avro = registry.add(
        record("R", id="int", v="string" if CONTROL else {"type": "long", "connect.name": ZONELESS})
    )
    places = {
        "a.Pos": record("a.Pos", lat="int", lon="int"),
        "b.Pos": record("b.Pos", lon="int", lat="int"),
    }
    placed = registry.add(
        record("b.R", id="int", v="b.Pos" if CONTROL else "Pos", other="a.Pos"), places
    )
    decimal = {
        "type": "bytes",
        "logicalType": "decimal",
        "precision": 5,
        "scale": 0 if CONTROL else -2,
    }
    registry.pages["/schemas/ids/99"] = {"schema": json.dumps(record("R", id="int", v=decimal))}
    registry.pages["/schemas/ids/98"] = {
        "schema": json.dumps(record("R", id="int", v=["null", "int"]))
    }
    at = {"lat": 60, "lon": 10}
    cases = [
        ("zoneless_json", "timestamptz", debezium, in_json, BERLIN),
        (
            "zoneless_avro",
            "timestamptz",
            avro,
            in_avro({"id": 1, "v": TEXT if CONTROL else NOON}),
            BERLIN,
        ),
        ("short_name", "jsonb", avro, placed({"id": 1, "v": at, "other": at}), json.dumps(at)),
        (
            "negative_scale",
            "numeric",
            avro,
            struct.pack(">bIbbh", 0, 99, 2, 4, 12300 if CONTROL else 123),
            "12300",
        ),
        (
            "no_such_branch",
            "int",
            avro,
            struct.pack(">bIbbb", 0, 98, 2, 2 if CONTROL else 14, 10),
            "5" if CONTROL else "a reject",
        ),
        ("reset_zone", "timestamptz", {}, {"id": 1, "v": TEXT}, BERLIN),
    ]
    run(db, "SET TimeZone = 'Europe/Berlin'")
    for name, column, options, sent, right in cases:
        kafka.topic(name)
        run(
            db,
            f"CREATE TABLE {name} (id int PRIMARY KEY, v {column})",
            f"CREATE SOURCE {name} INTO {name} FROM " + kafka.options(name, **options),
        )
        if name == "reset_zone" and not CONTROL:
            run(db, f"ALTER SOURCE {name} RESET (time_zone)")
            time.sleep(2)
        kafka.send(name, [sent])
        assert caught_up(db, name)
        got = ask(db, f"SELECT v FROM {name}")
        wrong += [f"{name} gives {got}, not {right}"] * (got != right and bool(got or CONTROL))

verdict("; ".join(wrong), "no value is wrong")
