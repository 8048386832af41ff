"""Promise: sound values from Avro and Debezium reach their columns as they are.

Trigger: the cases below, each one record, for a source in Europe/Oslo with a `time_unit` of ms.
Right: the value that is listed. Where it is None too, a reject will do.
Control: the same fields, into the columns that are known to take them.
"""

import sys

from _kafka import Kafka, Registry, caught_up, verdict

import lab

LATE = 1798846200000000  # 2027-01-01 23:30, with no zone
NO_ZONE = {"type": "long", "connect.name": "io.debezium.time.MicroTimestamp"}


def decimal(scale):
    return {
        "type": "bytes",
        "name": "org.apache.kafka.connect.data.Decimal",
        "parameters": {"scale": str(scale)},
    }


def record(name, **fields):
    return {
        "type": "record",
        "name": name,
        "fields": [{"name": k, "type": v} for k, v in fields.items()],
    }


def array(items):
    return {"type": "array", "items": items}


CASES = [
    ("Debezium's timestamp as a date", "avro", NO_ZONE, LATE, "date", ["2027-01-01"]),
    ("Debezium's decimal as text", "json", decimal(2), "BNI=", "text", ["12.34"]),
    ("Debezium's whole decimal as bigint", "json", decimal(0), "BNI=", "bigint", ["1234"]),
    (
        "Debezium's array of decimals",
        "json",
        array(decimal(2)),
        ["1234"],
        "numeric[]",
        ["{-26588.24}", None],
    ),
    (
        "Debezium's array of durations",
        "json",
        array({"type": "int64", "name": "io.debezium.time.MicroDuration"}),
        [5000000],
        "interval[]",
        ["{00:00:05}", None],
    ),
    (
        "an Avro double as a time",
        "avro",
        "double",
        LATE / 1000,
        "timestamp",
        ["2027-01-01 23:30:00"],
    ),
    ("an Avro boolean as jsonb", "avro", "boolean", True, "jsonb", ["true"]),
    (
        "a nested Avro null",
        "avro",
        record("Inner", a="null"),
        {"a": None},
        "jsonb",
        ['{"a": null}'],
    ),
    ("an empty nested Avro record", "avro", record("Inner"), {}, "jsonb", ["{}"]),
]
if "--control" in sys.argv:
    CASES = [
        ("a timestamp", "avro", NO_ZONE, LATE, "timestamp", ["2027-01-01 23:30:00"]),
        ("a decimal", "json", decimal(2), "BNI=", "numeric", ["12.34"]),
        (
            "a record",
            "avro",
            record("Inner", a=["null", "int"]),
            {"a": None},
            "jsonb",
            ['{"a": null}'],
        ),
    ]

with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    db, registry, wrong = cluster.connect(), Registry(), []
    for n, (what, format, schema, value, column, right) in enumerate(CASES):
        kafka.topic(name := f"t{n}")
        if format == "avro":
            sent, more = (
                registry.add(record("Row", id="int", v=schema))({"id": 1, "v": value}),
                {"registry": registry.url},
            )
        else:
            row = {
                "field": "after",
                "type": "struct",
                "fields": [{"field": "id", "type": "int32"}, schema | {"field": "v"}],
            }
            sent = {
                "schema": {"type": "struct", "fields": [row]},
                "payload": {"op": "c", "after": {"id": 1, "v": value}},
            }
            more = {"envelope": "debezium"}
        kafka.send(name, [sent])
        db.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, v {column})")
        db.execute(
            f"CREATE SOURCE {name} INTO {name} FROM "
            + kafka.options(name, format, time_zone="Europe/Oslo", time_unit="ms", **more)
        )
        # A change event that cannot be read stops its source.
        caught_up(db, name, 10)
        (got,) = db.execute(f"SELECT max(v::text) FROM {name}").fetchone()
        wrong += [f"{what} is {got or 'rejected'}, not {right[0]}"] * (got not in right)

verdict("; ".join(wrong), "all values are right")
