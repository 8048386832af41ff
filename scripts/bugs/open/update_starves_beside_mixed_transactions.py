"""An UPDATE starves, because transactions that also update another table never wait for it.

Promise: No writer starves: after two conflicts, the other writers of its tables wait for it.
Trigger: no fault. Two consumers keep committing `INSERT INTO latest ...; UPDATE offsets ...`.
Another connection sends one `UPDATE latest`, which takes well under a second by itself.
Right result: the UPDATE succeeds after a few tries.
In the control the consumers save their offsets by INSERT, not by UPDATE.
"""

import sys
import threading
import time

import psycopg

import lab

stop = threading.Event()


def consume(cluster, me):
    with cluster.connect(me) as db:
        for n in range(100_000):
            if stop.is_set():
                return
            offset = (
                f"INSERT INTO offsets VALUES ({me}, {n})"
                if "--control" in sys.argv
                else f"UPDATE offsets SET n = {n} WHERE consumer = {me}"
            )
            db.execute(f"BEGIN; INSERT INTO latest VALUES ({me}, {n}); {offset}; COMMIT")


def update(db):
    began = time.monotonic()
    try:
        outcome = db.execute("UPDATE latest SET kw = kw + 1").statusmessage
    except psycopg.Error as error:
        outcome = error.sqlstate
    return outcome, time.monotonic() - began


with (
    lab.Cluster(sys.argv[1], init=("--regions", "3", "--partitions", "3")) as cluster,
    cluster.connect(3) as db,
):
    db.execute(
        "CREATE TABLE latest (meter int PRIMARY KEY, kw int); INSERT INTO latest SELECT g, 0 FROM generate_series(1, 20000) g"
    )
    db.execute(
        "CREATE TABLE offsets (consumer int PRIMARY KEY, n int); INSERT INTO offsets VALUES (1, 0), (2, 0)"
    )
    db.execute("SET statement_timeout = '90s'")
    _, alone = update(db)
    consumers = [threading.Thread(target=consume, args=(cluster, me), daemon=True) for me in (1, 2)]
    for it in consumers:
        it.start()
    time.sleep(1)
    outcome, seconds = update(db)
    assert all(it.is_alive() for it in consumers), "a consumer failed"
    stop.set()
    for it in consumers:
        it.join(40)
if outcome != "UPDATE 20000":
    print(
        f"BUG: expected UPDATE 20000, which takes {alone:.2f} s alone, but got {outcome} after {seconds:.0f} s of conflicts"
    )
    sys.exit(1)
print(f"HOLDS: the UPDATE succeeded after {seconds:.2f} s")
