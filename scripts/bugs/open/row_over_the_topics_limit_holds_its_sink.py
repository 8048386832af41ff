"""One row over its topic's `max.message.bytes` keeps a sink from sending any later change.

Promise: a sink that was created sends its table's changes.
Trigger: a table gets a row of 3 MB, and then a short one. The topic has Kafka's default limit of 1 MB.
Right: the topic gets the short row within 30 seconds.
Control: the topic allows records of 20 MB.
"""

import os
import sys

from _kafka import Kafka, replay, until
from _keep import CONTROL, ask, run, verdict

from lab import Cluster

with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    kafka.topic("out", settings={"max.message.bytes": "20000000"} if CONTROL else {})
    run(db, "CREATE TABLE t (id int PRIMARY KEY, note text)")
    run(db, "CREATE SINK s FROM t INTO " + kafka.options("out"))
    db.execute("INSERT INTO t VALUES (1, %s)", [os.urandom(1_500_000).hex()])
    run(db, "FLUSH", "INSERT INTO t VALUES (2, 'short')")
    has_come = until(lambda: any("short" in row for row in replay(kafka.read("out"))), 30)
    state = ask(db, "SELECT state, error FROM system.sinks")
verdict(not has_come and f"the later row is not sent; the sink is {state}", "the later row came")
