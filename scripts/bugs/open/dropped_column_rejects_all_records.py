"""Promise: a sound record becomes a row, also after a column is dropped.

Trigger: a source's table drops a column that was created as `uuid NOT NULL`.
Right: the 100 later records become rows, or the source fails and keeps its place.
Control: the column was nullable.
"""

import sys
import time

from _kafka import Kafka, caught_up
from _keep import CONTROL, ask, run, verdict

import lab

with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    kafka.topic("in")
    run(
        db := cluster.connect(),
        f"CREATE TABLE t (id int, trace uuid {'' if CONTROL else 'NOT NULL'})",
    )
    run(db, "CREATE SOURCE s INTO t FROM " + kafka.options("in"), "ALTER TABLE t DROP COLUMN trace")
    time.sleep(2)
    kafka.send("in", [{"id": id} for id in range(100)])
    caught_up(db, "s", 15)
    print(ask(db, "SELECT state, lag_records, error FROM system.sources"))
    rows, rejects = (
        ask(db, "SELECT count(*) FROM t"),
        ask(db, "SELECT count(*), error FROM s_rejects GROUP BY error"),
    )

verdict(
    rejects and f"100 sound records gave {rows} rows, and the rejects {rejects}",
    f"{rows} rows, and no reject",
)
