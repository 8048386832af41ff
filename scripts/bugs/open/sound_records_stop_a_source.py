"""Promise: a source goes on taking the sound records that 0.3.0 took.

Trigger: the cases below. Right: each source reads to its topic's end, with no reject.
Causes: `sees_renaming` in crates/catalog/src/habits.rs, and in crates/ingest/src/records
`enter_event` in events.rs.
Control: each topic lacks its last record.
"""

import sys

from _kafka import Kafka, caught_up
from _keep import CONTROL, ask, run, verdict

import lab

EVENTS = {"envelope": "debezium", "time_unit": "ms"}
ROW = {"id": 1, "tenant": 0}
CASES = {
    "optional_beside_unneeded": (
        "id int, kwh int",
        {},
        [*({"id": n, "kwh": 1} for n in range(150)), {"id": 150, "error": "no signal"}],
    ),
    "delete_sent_twice": (
        "id int, tenant int, PRIMARY KEY (tenant, id)",
        EVENTS,
        [({"id": 1}, {"op": "c", "after": ROW})] + [({"id": 1}, {"op": "d", "before": ROW})] * 2,
    ),
}

with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    db, wrong = cluster.connect(), []
    for name, (columns, options, records) in CASES.items():
        kafka.topic(name)
        kafka.send(name, records[:-1] if CONTROL else records)
        run(
            db,
            f"CREATE TABLE {name} ({columns})",
            f"CREATE SOURCE {name} INTO {name} FROM " + kafka.options(name, **options),
        )
    for name in CASES:
        if not caught_up(db, name, 8) or ask(db, f"SELECT count(*) FROM {name}_rejects") != "0":
            state = ask(db, f"SELECT state FROM system.sources WHERE name = '{name}'")
            wrong.append(f"{name} is {state}")

verdict("; ".join(wrong), "all records are taken")
