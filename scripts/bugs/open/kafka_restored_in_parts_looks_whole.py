"""A source skips records after Kafka is restored without its consumer groups.

Promise: a source saves each committed record, or stops and says so.
Trigger: Kafka's controller and topic go back to a copy, while its groups stay. The producer, which
sets timestamps, sends 103 records where as many were lost. Only the 101st and 102nd differ.
The same happens if compaction has taken one of the first hundred, whatever the others are.
Right: the two new records are saved, or the source fails.
Control: the first hundred are left out.

Known issue (Lost data): A source [can skip records] after Kafka is restored without its consumer
groups, or from a snapshot of its memory, if the records that it checks come again or are compacted.
"""

import shutil
import signal
import sys
import time

from _kafka import Kafka, status
from _keep import CONTROL, ask, run, until, verdict

from lab import Cluster, sh

BEGAN = int(time.time() * 1000)
SAME = [] if CONTROL else range(-100, 0)
LATEST = "SELECT max(id) FROM t"


def send(*keys):
    producer = kafka.producer({"enable.idempotence": False})
    for key in keys:
        producer.produce("in", f'{{"id": {key}}}', str(key), timestamp=BEGAN + key)
        assert producer.flush(60) == 0


with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster:
    data, copy = kafka.folder / "data1", kafka.folder / "copy"
    kafka.topic("in")
    send(1)
    db = cluster.connect()
    run(db, "CREATE TABLE t (id int)", "CREATE SOURCE s INTO t FROM " + kafka.options("in"))
    until(lambda: ask(db, LATEST) == "1")
    kafka.kill(1, signal.SIGTERM)
    sh("cp", "-a", data, copy)
    kafka.start(1)
    send(*SAME, 2, 3, 9)
    until(lambda: ask(db, LATEST) == "9")
    cluster.kill(1)
    kafka.kill(1, signal.SIGTERM)
    for folder in copy.iterdir():
        if folder.is_dir() and "consumer_offsets" not in folder.name:
            shutil.rmtree(data / folder.name)
            folder.rename(data / folder.name)
    kafka.start(1)
    send(*SAME, 4, 5, 9, 10)
    cluster.start(1)
    cluster.wait_whole()
    db = cluster.connect()
    until(lambda: ask(db, LATEST) == "10" or status(db, "s")[0] == "failed")
    found, state = ask(db, "SELECT id FROM t WHERE id > 0 ORDER BY 1"), status(db, "s")[0]
outcome = f"the table has {found}, and the source is {state}"
verdict("4, 5" not in found and state != "failed" and f"4 and 5 are missing: {outcome}", outcome)
