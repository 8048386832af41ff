"""A transaction starves beside short ones of its role, which are all given its turn.

Promise: W12, no writer starves: after two conflicts, a connection goes ahead of all that come
later.
Trigger: an application sends 40 short blocks a second (BEGIN, UPDATE of one row, COMMIT). A job of
the same role, on one connection to the same node, updates all rows in a block of 0.3 s, and
retries at once.
Right: the job commits within a few tries, each time.
Control: the short blocks go to another node.
"""

import queue
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from _keep import CONTROL, run, verdict

from lab import Cluster


def commits(db, statement, seconds=0.0):
    try:
        run(db, "BEGIN", statement)
        time.sleep(seconds)
        run(db, "COMMIT")
    except psycopg.errors.SerializationFailure:
        run(db, "ROLLBACK")
        return False
    return True


def request(key):
    db = pool.get()
    while not stop.is_set() and not commits(db, f"UPDATE t SET v = v + 1 WHERE id = {key}"):
        pass
    pool.put(db)


def application():
    rng = random.Random(1)
    with ThreadPoolExecutor(100) as workers:
        while not stop.wait(rng.expovariate(40)):
            workers.submit(request, rng.randint(1, 1000))


with Cluster(sys.argv[1]) as cluster, cluster.connect() as job:
    run(job, "CREATE TABLE t (id int PRIMARY KEY, v int)")
    run(job, "INSERT INTO t SELECT g, 0 FROM generate_series(1, 1000) g")
    pool, stop, losses = queue.Queue(), threading.Event(), [0]
    for _ in range(100):
        pool.put(cluster.connect(2 if CONTROL else 1))
    (thread := threading.Thread(target=application, daemon=True)).start()
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline and losses[-1] < 120:
        if commits(job, "UPDATE t SET v = v + 1", 0.3):
            losses.append(0)
            time.sleep(0.5)
        else:
            losses[-1] += 1
    stop.set()
    thread.join()
print("conflicts before each commit:", losses)
verdict(
    max(losses) > 10 and f"the job got 40001 {max(losses)} times in a row",
    f"the job lost at most {max(losses)} times in a row",
)
