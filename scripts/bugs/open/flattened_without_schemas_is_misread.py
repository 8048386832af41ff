"""Flattened events without schemas: a time lands in 1970, a document is a string, Base64 is a number.

Promise: docs/kafka.md, "A keyed table can also follow events that Debezium has flattened".
Trigger: ExtractNewRecordState, schemas.enable=false, all else default. These are Debezium 3.2.0's
bytes for timestamp and timestamp(3) '2027-01-31 12:00', jsonb '{"a": 1}' and numeric(12,3) -2654.728.
Right: the origin's values, or a reject or a stop.
Control: the same rows within their envelope.

Known issue (Lost data): Flattened events of Debezium without schemas [are misread]: a document
becomes a JSON string, a time of another unit lands in 1970, and a rare decimal gets another value.
Have Debezium send schemas, or its envelope.
"""

import sys

from _kafka import Kafka, caught_up
from _keep import CONTROL, ask, run, verdict

from lab import Cluster

CASES = [
    ("timestamp", 1801396800000000, "2027-01-31 12:00:00"),
    ("timestamp(3)", 1801396800000, "2027-01-31 12:00:00"),
    ("jsonb", '{"a": 1}', '{"a": 1}'),
    ("numeric(12,3)", "1334", "-2654.728"),
]
wrong, more = [], {"envelope": "debezium"} if CONTROL else {}
with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    for n, (kind, sent, right) in enumerate(CASES):
        kafka.topic(f"in{n}")
        row = {"id": 1, "v": sent}
        kafka.send(
            f"in{n}", [({"id": 1}, {"before": None, "after": row, "op": "c"} if CONTROL else row)]
        )
        run(db, f"CREATE TABLE t{n} (id int PRIMARY KEY, v {kind})")
        run(
            db,
            f"CREATE SOURCE s{n} INTO t{n} FROM " + kafka.options(f"in{n}", time_unit="us", **more),
        )
        caught_up(db, f"s{n}", 5)
        if (found := ask(db, f"SELECT v FROM t{n}")) not in ("", right):
            wrong.append(f"{kind} {right} became {found}")
verdict("; ".join(wrong), "each value is right or refused")
