"""Promise: at a `lag_records` of 0, all earlier records are saved.

Trigger: one producer has a transaction open in the partition, as one that has crashed does until its
timeout. Another then sends and commits 1,000 records.
Right: the lag is above 0 until those are saved.
Control: the first producer aborts its transaction.
"""

import json
import sys
import time

from _kafka import Kafka, status, verdict

import lab

with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    kafka.topic("in")
    db = cluster.connect()
    db.execute("CREATE TABLE t (id int)")
    db.execute("CREATE SOURCE s INTO t FROM " + kafka.options("in"))
    slow, quick = (kafka.producer({"transactional.id": name}) for name in ("slow", "quick"))
    for producer, count in ((slow, 1), (quick, 1000)):
        producer.init_transactions(60)
        producer.begin_transaction()
        for id in range(count):
            producer.produce("in", json.dumps({"id": id}))
        producer.flush(30)
    quick.commit_transaction(30)
    if "--control" in sys.argv:
        slow.abort_transaction(30)
    time.sleep(10)
    state = status(db, "s")
    db.execute("FLUSH")
    (rows,) = db.execute("SELECT count(*) FROM t").fetchone()

verdict(
    state[1] == 0
    and rows != 1000
    and f"10 s after 1000 records were committed the source is {state[:3]}, and the table has {rows} rows",
    f"the lag is {state[1]}, with {rows} rows",
)
