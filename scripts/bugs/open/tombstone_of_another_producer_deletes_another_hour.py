"""A tombstone deletes another hour's row, after a record of another producer.

Promise: docs/kafka.md, a tombstone deletes the row with its key.
Trigger: one producer gives a schema to its values alone, and another to nothing. The zone is not UTC.
Right: only the row 2 is gone.
Control: the first producer's keys have a schema too.

Known issue (Lost data): In a `time_zone` other than UTC, a tombstone [can delete another hour's
row] if a partition has two producers, and one gives a schema to only its keys or its values. Give
both a schema.
"""

import sys

from _kafka import Kafka, caught_up
from _keep import CONTROL, ask, run, verdict

from lab import Cluster

TIME = {"field": "ts", "type": "int64", "name": "io.debezium.time.MicroTimestamp"}


def row(n, has_schema):
    bare = {"ts": 1801396800000000 + n * 3600000000, "n": n}
    return {"schema": {"type": "struct", "fields": [TIME]}, "payload": bare} if has_schema else bare


RECORDS = [(row(n, CONTROL), row(n, True)) for n in (1, 2, 3)]
RECORDS += [(row(9, False), row(9, False)), (row(2, CONTROL), None)]
with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    kafka.topic("in")
    kafka.send("in", RECORDS)
    options = kafka.options("in", time_unit="us", time_zone="Europe/Oslo")
    run(db, "CREATE TABLE t (ts timestamptz PRIMARY KEY, n int)")
    run(db, "CREATE SOURCE s INTO t FROM " + options)
    caught_up(db, "s", 10)
    found = ask(db, "SELECT n FROM t ORDER BY 1")
verdict(found == "1, 2, 9" and "the row 3 is gone in place of the row 2", found)
