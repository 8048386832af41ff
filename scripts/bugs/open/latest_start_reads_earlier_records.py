"""Promise: a source with `start = 'latest'` reads no record that was committed before it was created.

Trigger: one producer has a transaction open, and another then commits 100 records. The source is created, and the first aborts.
Right: the table has only the one record that is sent afterwards.
Control: the first aborts before the source is created.
"""

import sys
import time

from _kafka import Kafka, caught_up
from _keep import CONTROL, ask, run, verdict

import lab

with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    kafka.topic("in")
    slow = kafka.producer({"transactional.id": "slow"})
    slow.init_transactions(60)
    slow.begin_transaction()
    slow.produce("in", b'{"id": 0}')
    slow.flush(30)
    kafka.send("in", [{"id": 1}] * 100)
    CONTROL and slow.abort_transaction(30)
    time.sleep(2)
    run(
        db := cluster.connect(),
        "CREATE TABLE t (id int)",
        "CREATE SOURCE s INTO t FROM " + kafka.options("in", start="latest"),
    )
    CONTROL or slow.abort_transaction(30)
    kafka.send("in", [{"id": 2}])
    time.sleep(2)
    assert caught_up(db, "s")
    got = ask(db, "SELECT count(*) FROM t")

verdict(got != "1" and f"one record came after the source, and the table has {got}", "one row")
