"""A plain source with placeholders makes no progress while a client keeps updating one of its rows.

$PAUSE is the client's pause, in seconds. Control: it updates a row that no record has.
"""

import os
import sys
import threading
import time

from _kafka import Kafka, caught_up, status
from _keep import CONTROL, ask, run, verdict

from lab import Cluster

with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    kafka.topic("in")
    run(db, "CREATE TABLE t (id int PRIMARY KEY, n int, doc text)")
    run(db, "CREATE SOURCE s INTO t FROM " + kafka.options("in"))
    kafka.send("in", [{"id": n, "n": 0, "doc": "long"} for n in range(2001)])
    caught_up(db, "s")
    done = threading.Event()

    def write():
        own = cluster.connect()
        while not done.wait(float(os.environ.get("PAUSE", "0.1"))):
            ask(own, f"UPDATE t SET n = n + 1 WHERE id = {2000 if CONTROL else 1}")

    (writer := threading.Thread(target=write)).start()
    doc = "__debezium_unavailable_value"
    kafka.send("in", [{"id": n % 2000, "n": n, "doc": doc} for n in range(10000)])
    began = time.monotonic()
    caught_up(db, "s", 30)
    state, took = status(db, "s"), time.monotonic() - began
    done.set()
    writer.join()
verdict(state[1] and f"after 30 s the source is {state}", f"it caught up in {took:.1f} s")
