"""Promise: a record that cannot be read stops nothing.

Trigger: a column of the rejects table is renamed or dropped, which is allowed. Later a bad record comes.
Right: the ALTER is refused, or the good records after the bad one are saved.
Control: the table gains a column.
"""

import contextlib
import sys

import psycopg
from _kafka import Kafka, caught_up, status, verdict

import lab

CHANGES = (
    ["ADD COLUMN note text"]
    if "--control" in sys.argv
    else ["RENAME COLUMN value TO record", "DROP COLUMN key"]
)

with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    kafka.topic("in")
    db = cluster.connect()
    for n, change in enumerate(CHANGES):
        db.execute(f"CREATE TABLE t{n} (id int)")
        db.execute(f"CREATE SOURCE s{n} INTO t{n} FROM " + kafka.options("in"))
        with contextlib.suppress(psycopg.Error):
            db.execute(f"ALTER TABLE s{n}_rejects {change}")
    kafka.send("in", ["bad", {"id": 1}])
    stopped = {
        change: status(db, f"s{n}")[:3]
        for n, change in enumerate(CHANGES)
        if not caught_up(db, f"s{n}", 15)
    }

verdict(stopped and f"expected a lag of 0, got {stopped}", "the good record is saved")
