"""Promise: once `ALTER SOURCE ... SET` has returned, later records are read by the new options.

Trigger: at a lag of 0 the `time_unit` is changed. Only then is a record in the new unit sent.
Right: every row has the time that was sent.
Control: the producer waits for two seconds after the ALTER.
"""

import json
import sys
import time

from _kafka import Kafka, caught_up, verdict

import lab

NOON = 1798804800  # 2027-01-01 12:00Z

with Kafka() as kafka, lab.Cluster(sys.argv[1]) as cluster:
    kafka.topic("in")
    db, producer = cluster.connect(), kafka.producer({"linger.ms": 0})
    db.execute("CREATE TABLE t (ts timestamptz)")
    db.execute("CREATE SOURCE s INTO t FROM " + kafka.options("in", time_unit="us"))
    for unit, factor in [("us", 10**6), ("ms", 10**3)] * 5:
        db.execute(f"ALTER SOURCE s SET (time_unit = '{unit}')")
        time.sleep(2 if "--control" in sys.argv else 0)
        producer.produce("in", json.dumps({"ts": NOON * factor}))
        assert producer.flush(30) == 0 and caught_up(db, "s")
        time.sleep(0.7)
    times = dict(db.execute("SELECT ts::text, count(*) FROM t GROUP BY 1"))

verdict(
    times != {"2027-01-01 12:00:00+00": 10}
    and f"expected 10 rows of 2027-01-01 12:00, got {times}",
    "all 10 rows are right",
)
