"""A transaction starves if one of its queries takes over a second, though its client is never idle.

Promise: No writer starves: after two conflicts, others wait for it for up to 30 s.
Trigger: no fault. One client updates a row ten times a second. Another repeats
`BEGIN; UPDATE` of that row`; SELECT` for about 2.5 s`; COMMIT` on one connection, as one string.
Right result: it commits at about its third try.
The control has the same slow query inside the UPDATE, so the transaction takes as long.
"""

import sys
import threading
import time

import psycopg

import lab

TRIES, stop = 12, threading.Event()


def tick(cluster):
    with cluster.connect() as db:
        while not stop.wait(0.1):
            db.execute("UPDATE counters SET n = n + 1 WHERE id = 1")


with lab.Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute(
        "CREATE TABLE counters (id int PRIMARY KEY, n bigint); INSERT INTO counters VALUES (1, 0)"
    )
    for power in range(20, 32):
        slow, began = (
            f"SELECT length(max(md5(g::text))) FROM generate_series(1, {2**power}) g",
            time.monotonic(),
        )
        db.execute(slow)
        if (seconds := time.monotonic() - began) > 2.5:
            break
    update = "UPDATE counters SET n = n + (%s) WHERE id = 1"
    work = update % slow if "--control" in sys.argv else f"{update % 32}; {slow}"
    (rival := threading.Thread(target=tick, args=(cluster,), daemon=True)).start()
    conflicts = 0
    while conflicts < TRIES:
        try:
            db.execute(f"BEGIN; {work}; COMMIT")
            break
        except psycopg.errors.SerializationFailure:
            conflicts += 1
    assert rival.is_alive(), "the rival failed"
    stop.set()
    rival.join(40)
if conflicts == TRIES:
    print(
        f"BUG: expected a transaction of {seconds:.1f} s to commit after two conflicts, but all {TRIES} tries got 40001"
    )
    sys.exit(1)
print(f"HOLDS: it committed after {conflicts} conflicts")
