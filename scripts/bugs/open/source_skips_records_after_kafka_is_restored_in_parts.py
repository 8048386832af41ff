"""Promise: a source saves each committed record, or stops and says so.

Trigger: Kafka's controller and topic go back to a copy, while its consumer groups stay. The producer, which sets
timestamps, then sends three new records where two lost ones and a third were, and the third is the same again.
Right: the two new records are saved, or the source fails. docs/promises.md admits that such a log can look whole.
Control: the groups go back too.
"""

import shutil
import signal
import sys
import time

from _kafka import Kafka, caught_up, status, until
from _keep import CONTROL, ask, run, verdict

import lab

BEGAN = int(time.time() * 1000)


def send(*ids):
    producer = kafka.producer({"enable.idempotence": False})
    for id in ids:
        producer.produce("in", f'{{"id": {id}}}', timestamp=BEGAN + id)
        assert producer.flush(60) == 0


with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    data, copy = kafka.folder / "data1", kafka.folder / "copy"
    kafka.topic("in")
    send(1)
    run(
        db := cluster.connect(),
        "CREATE TABLE t (id int)",
        "CREATE SOURCE s INTO t FROM " + kafka.options("in"),
    )
    assert caught_up(db, "s")
    kafka.kill(1, signal.SIGTERM)
    lab.sh("cp", "-a", data, copy)
    kafka.start(1)
    send(2, 3, 9)
    assert caught_up(db, "s", 60)
    cluster.kill(1)
    kafka.kill(1, signal.SIGTERM)
    for folder in copy.iterdir():
        if folder.is_dir() and (CONTROL or "consumer_offsets" not in folder.name):
            shutil.rmtree(data / folder.name)
            folder.rename(data / folder.name)
    kafka.start(1)
    send(4, 5, 9, 10)
    cluster.start(1)
    cluster.wait_whole()
    db = cluster.connect()
    until(lambda: status(db, "s")[1] == 0, 20)
    run(db, "FLUSH")
    got, state = ask(db, "SELECT id FROM t ORDER BY 1"), status(db, "s")[0]

verdict(
    "4, 5" not in got
    and state != "failed"
    and f"the table has {got}, without the records 4 and 5; the source is {state}",
    f"{got}; {state}",
)
