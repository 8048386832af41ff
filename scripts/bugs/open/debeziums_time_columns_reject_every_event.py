"""Promise: a sound record becomes a row. The manual's limits list none of these.

Trigger: Debezium's default forms of a `time`, an `interval` and an infinite `timestamp`, each with its schema;
and an Avro record with a `numeric(78,0)` that no column wants.
Right: each becomes a row with the listed value.
Control: a finite timestamp, and a `numeric(38,0)`.
"""

import sys
from decimal import Decimal

from _kafka import Kafka, Registry
from _keep import CONTROL, ask, run, until, verdict

import lab


def event(name, value):
    fields = [{"field": "v", "type": "int64", "name": f"io.debezium.time.{name}"}]
    return {
        "schema": {"fields": [{"field": "after", "fields": fields}]},
        "payload": {"op": "c", "after": {"id": 1, "v": value}},
    }


with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    db, registry, wrong = cluster.connect(), Registry(), []
    types = {
        "id": "int",
        "v": "int",
        "unused": {"type": "bytes", "logicalType": "decimal", "precision": 38 if CONTROL else 78},
    }
    wide = registry.add(
        {
            "type": "record",
            "name": "R",
            "fields": [{"name": k, "type": v} for k, v in types.items()],
        }
    )
    cases = (
        [("timestamp", event("MicroTimestamp", 0), "1970-01-01 00:00:00")]
        if CONTROL
        else [
            ("time", event("MicroTime", 52200000000), "14:30:00"),
            ("interval", event("MicroDuration", 60000000), "00:01:00"),
            ("timestamp", event("MicroTimestamp", 9223372036825200000), "infinity"),
        ]
    )
    for n, (column, sent, right) in enumerate(
        [*cases, ("int", wide({"id": 1, "v": 7, "unused": Decimal(1)}), "7")]
    ):
        kafka.topic(name := f"t{n}")
        kafka.send(name, [sent])
        options = (
            {"envelope": "debezium"}
            if isinstance(sent, dict)
            else {"format": "avro", "registry": registry.url}
        )
        run(
            db,
            f"CREATE TABLE {name} (id int PRIMARY KEY, v {column})",
            f"CREATE SOURCE {name} INTO {name} FROM " + kafka.options(name, **options),
        )
        state = (
            f"SELECT state = 'failed' OR lag_records = 0 FROM system.sources WHERE name = '{name}'"
        )
        until(lambda: ask(db, state) == "t")
        run(db, "FLUSH")
        got = ask(db, f"SELECT v FROM {name}") or ask(db, f"SELECT error FROM {name}_rejects")
        wrong += [f"{right} gives '{got}'"] * (got != right)

verdict("; ".join(wrong), "every record is a row")
