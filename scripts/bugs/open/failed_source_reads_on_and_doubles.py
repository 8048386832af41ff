"""Promise: a source that cannot go on stops. Created again at the offsets in system.sources, it counts each record once.

Trigger: Kafka forgets the source's consumer groups, and one node restarts. The source is `failed`,
and its error says to create it again at the offsets in system.sources. The operator does that,
while producers go on.
Right: each record is in the table once.
Control: all nodes restart, and not just one.
"""

import json
import sys
import threading
import time

from _kafka import Kafka, caught_up, status, until, verdict

import lab

with Kafka() as kafka, lab.Cluster(sys.argv[1]) as cluster:
    kafka.topic("in", 12)
    stop, sent = threading.Event(), []

    def produce():
        producer = kafka.producer()
        while not stop.wait(0.005) and len(sent) < 50_000:
            producer.produce("in", json.dumps({"id": len(sent)}), partition=len(sent) % 12)
            sent.append(1)
        assert producer.flush(30) == 0

    (thread := threading.Thread(target=produce, daemon=True)).start()
    db = cluster.connect()
    db.execute("CREATE TABLE t (id int)")
    db.execute("CREATE SOURCE s INTO t FROM " + kafka.options("in"))
    assert until(
        lambda: db.execute("SELECT count(DISTINCT id % 12) FROM t").fetchone() == (12,), 60
    )
    time.sleep(3)

    groups = [it.group_id for it in kafka.admin.list_consumer_groups().result(30).valid]
    for deleted in kafka.admin.delete_consumer_groups(groups).values():
        deleted.result(30)
    restarted = [1, 2, 3] if "--control" in sys.argv else [3]
    cluster.kill(*restarted)
    for n in restarted:
        cluster.start(n)
    cluster.wait_whole()
    db = cluster.connect()
    assert until(lambda: "offsets in system.sources" in (status(db, "s")[2] or ""), 60), status(
        db, "s"
    )
    time.sleep(10)

    state, _, _, offsets = status(db, "s")
    assert state == "failed"
    time.sleep(3)  # The operator copies the offsets.
    db.execute("DROP SOURCE s")
    db.execute("CREATE SOURCE s INTO t FROM " + kafka.options("in", start=offsets))
    stop.set()
    thread.join()
    assert caught_up(db, "s")
    rows, distinct = db.execute("SELECT count(*), count(DISTINCT id) FROM t").fetchone()

verdict(
    (rows, distinct) != (len(sent), len(sent))
    and f"{len(sent)} records gave {rows} rows, of which {distinct} differ",
    f"each of {rows} records is there once",
)
