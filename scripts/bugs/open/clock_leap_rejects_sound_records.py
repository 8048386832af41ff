"""Promise: after a leap rows expire by `trusted_at`, so if the clocks are set right within a day, nothing is lost.

Trigger: two nodes' clocks of three are two hours ahead for some seconds. Meanwhile a source reads
fresh records into a keyed table with a retention of an hour.
Right: once the clocks are right again, the table and its view have every record.
Control: only one clock is ahead.
"""

import sys
import time
from datetime import UTC, datetime

from _kafka import Kafka, caught_up, verdict

import lab


def send(first):
    kafka.send(
        "in", [{"id": id, "ts": datetime.now(UTC).isoformat()} for id in range(first, first + 100)]
    )


with Kafka() as kafka, lab.Cluster(sys.argv[1], clocks=True) as cluster:
    kafka.topic("in")
    db = cluster.connect()
    db.execute(
        "CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (time_column = 'ts', retention = '1 hour')"
    )
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
    db.execute("CREATE SOURCE s INTO t FROM " + kafka.options("in"))
    send(0)
    for first, ahead in ((100, 7200), (200, 0)):
        for n in [2] if "--control" in sys.argv else [2, 3]:
            cluster.set_clock(n, ahead)
        time.sleep(8)
        send(first)
        time.sleep(3)
    assert caught_up(db, "s")
    counts = db.execute("SELECT (SELECT count(*) FROM t), (SELECT * FROM v)").fetchone()
    rejects = db.execute("SELECT count(*), max(error) FROM s_rejects").fetchone()

verdict(
    counts != (300, 300)
    and f"of 300 fresh records the table and view have {counts}, and the rejects {rejects}",
    "all 300 are there",
)
