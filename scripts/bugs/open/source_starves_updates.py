"""Promise: no writer starves. After two conflicts, the table's other writers wait for it.

Trigger: a source replaces 1,000 rows a second of a keyed table of 400,000, and a client updates the table.
Right: the UPDATE succeeds.
Control: the same rows come by a client's INSERTs.
"""

import json
import random
import sys
import threading
import time

import psycopg
from _kafka import Kafka, until, verdict

import lab

with Kafka() as kafka, lab.Cluster(sys.argv[1]) as cluster:
    kafka.topic("in", 12)
    db, stop = cluster.connect(), threading.Event()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, v int, note text)")
    db.execute("INSERT INTO t SELECT g, 0 FROM generate_series(0, 399999) g")
    db.execute("CREATE SOURCE s INTO t FROM " + kafka.options("in"))

    def write():
        producer, other = kafka.producer(), cluster.connect(2)
        while not stop.wait(0.02):
            ids = random.sample(range(400_000), 200 if "--control" in sys.argv else 20)
            if "--control" in sys.argv:
                other.execute("INSERT INTO t VALUES " + ",".join(f"({id}, 1)" for id in ids))
                continue
            for id in ids:
                producer.produce("in", json.dumps({"id": id, "v": 1}), str(id))
            producer.poll(0)

    (thread := threading.Thread(target=write, daemon=True)).start()
    assert until(lambda: db.execute("SELECT sum(v) FROM t").fetchone()[0] > 3000, 60)
    db.execute("SET statement_timeout = '60s'")
    began, errors, is_done = time.monotonic(), [], False
    while not is_done and time.monotonic() - began < 55:
        try:
            db.execute("UPDATE t SET note = 'checked'")
            is_done = True
        except psycopg.Error as error:
            errors.append(error.sqlstate)
    took = time.monotonic() - began
    stop.set()
    thread.join(40)

verdict(errors and f"the UPDATE got {errors} in {took:.0f} s", f"the UPDATE took {took:.1f} s")
