"""When the disks fill while writes arrive, epochs stop, and so `DROP TABLE` cannot make room.

Promise: on full disks writes get 53100, nothing is lost, and `DROP` still works.
Trigger: a producer writes steadily to a stream that has a view. Other files take all but 8 MiB
of each node's 500 MiB disk. The operator then drops another table, of 100 MB.
Expected: the `DROP` succeeds, and writes are taken again.
Comes: the last saved writes are not in an epoch yet, and their changes to the view are refused
for want of space. So every attempt fails, and the `DROP`, which needs an epoch, does not take
effect. That ends only if a checkpoint happens to free some log.
With --control the producer stops, and its writes get into an epoch, before the disks fill.
"""

import os
import sys
import threading
import time

import psycopg

from lab import Cluster, sh


def write(db, table, rows):
    with db.cursor().copy(f"COPY {table} FROM STDIN") as copy:
        copy.write("".join(f"{i}\t{os.urandom(500).hex()}\n" for i in range(rows)))


def produce(db):
    try:
        while not stop.wait(0.1):
            write(db, "live", 100)
    except psycopg.Error as error:
        print(f"the producer gets {error.sqlstate}")


def attempt(statement):
    try:
        with cluster.connect(1) as db:
            db.execute("SET statement_timeout = '40s'")
            db.execute(statement)
    except psycopg.Error as error:
        return f"{error.sqlstate} ({str(error).splitlines()[0]})"


with Cluster(sys.argv[1], memory="256MiB", disk="520M") as cluster:
    db, stop = cluster.connect(1), threading.Event()
    db.execute("ALTER SYSTEM SET epoch_history = '1s'")
    db.execute("ALTER SYSTEM SET epoch_interval = '3s'")
    db.execute("CREATE TABLE old (i int, pad text)")
    db.execute("CREATE TABLE live (i int, pad text)")
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT pad, count(*) FROM live GROUP BY pad")
    for _ in range(200):
        write(db, "old", 500)
    db.execute("FLUSH")
    # A restart saves checkpoints, so that the log has nothing more to give back.
    cluster.kill(1, 2, 3)
    for n in cluster.nodes:
        cluster.start(n)
    cluster.wait_whole()
    time.sleep(8)
    db = cluster.connect(1)
    producer = threading.Thread(target=produce, args=(cluster.connect(2),))
    producer.start()
    time.sleep(3)
    if "--control" in sys.argv:
        stop.set()
        producer.join()
    db.execute("FLUSH")
    time.sleep(0.5)
    for node in cluster.nodes.values():
        room = os.statvfs(node.folder)
        sh(
            "fallocate",
            "--length",
            room.f_bavail * room.f_frsize - (8 << 20),
            node.folder / "other",
        )
    time.sleep(3)
    stop.set()
    producer.join()
    dropped = attempt("DROP TABLE old")
    for _ in range(14):
        if not (written := attempt("INSERT INTO live VALUES (1, repeat('x', 200))")):
            break
        time.sleep(5)
    print(
        *(
            line
            for line in cluster.command("status").stdout.splitlines()
            if line.startswith("problem")
        ),
        sep="\n",
    )

if dropped or written:
    print(
        f"BUG: expected the DROP to work and make room, got {dropped} for it, and 70 s later {written} for a write"
    )
    sys.exit(1)
print("HOLDS: the DROP worked, and writes are taken again")
