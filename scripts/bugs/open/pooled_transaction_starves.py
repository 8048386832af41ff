"""Promise: no writer starves. After two conflicts, the others wait for it.

Trigger: all clients share PgBouncer. Two update a row a few times a second. A third updates it in a
transaction of one second, and tries again after each 40001, with a short pause.
Right: it commits within 30 tries; the promise says by the third.
The control gives the third client a connection of its own.
"""

import sys
import threading
import time

import psycopg
from _pool import pooled

from lab import Cluster

UPDATE, TRIES = "UPDATE accounts SET kwh = kwh + 1 WHERE id = 1", 30
with Cluster(sys.argv[1]) as cluster, pooled(cluster, 3) as connect:
    db, done = cluster.connect() if "--control" in sys.argv else connect(), threading.Event()
    db.execute("CREATE TABLE accounts (id int PRIMARY KEY, kwh int)")
    db.execute("INSERT INTO accounts VALUES (1, 0)")

    def meter():
        with connect() as other:
            for _ in range(2000):
                if done.wait(0.1):
                    return
                other.execute(UPDATE)

    others = [threading.Thread(target=meter) for _ in range(2)]
    for thread in others:
        thread.start()
    conflicts = 0
    try:
        while conflicts < TRIES:
            time.sleep(0.5)
            try:
                with db.transaction():
                    db.execute(UPDATE)
                    time.sleep(1)
                break
            except psycopg.errors.SerializationFailure:
                conflicts += 1
    finally:
        done.set()
        for thread in others:
            thread.join()
if conflicts == TRIES:
    print(f"BUG: expected a commit after two conflicts, but all {TRIES} tries got 40001")
    sys.exit(1)
print(f"HOLDS: it committed after {conflicts} conflicts")
