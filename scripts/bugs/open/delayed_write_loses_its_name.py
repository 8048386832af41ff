""" "Once a name is saved", a write with that name changes nothing, and names are kept for
`write_id_retention`.

Trigger: five nodes, and a `write_id_retention` of 5 s. Two nodes are frozen for 9 s, so some
named writes take that long to be saved. Each is sent again as soon as it has succeeded.
`--control` leaves out the pause.
Expected: each write's row once.
Comes: some twice. A name's time counts from before its write was sent, so it has run out when
the write is saved.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from lab import Cluster


def write_twice(i):
    saved, db = [], cluster.connect(3)
    while len(saved) < 2 and time.monotonic() < started + 60:
        try:
            db.execute(f"SET write_id = 'meter-{i}:1'; INSERT INTO r VALUES ({i})")
            saved.append(time.monotonic())
        except psycopg.Error as error:
            print(i, error.sqlstate)
            time.sleep(0.5)
    return round(saved[1] - saved[0], 2)


with Cluster(sys.argv[1], nodes=5, memory="256MiB") as cluster, ThreadPoolExecutor(30) as pool:
    db = cluster.connect(1)
    db.execute("ALTER SYSTEM SET write_id_retention = '5s'")
    db.execute("CREATE TABLE r (i int)")
    time.sleep(2)
    for n in () if "--control" in sys.argv else (4, 5):
        cluster.pause(n)
    started = time.monotonic()
    gaps = pool.map(write_twice, range(30))
    time.sleep(9)
    cluster.resume(4)
    cluster.resume(5)
    gaps = list(gaps)
    db.execute("FLUSH")
    twice = [
        i for (i,) in db.execute("SELECT i FROM r GROUP BY i HAVING count(*) > 1") if gaps[i] < 5
    ]

if twice:
    print(
        f"BUG: expected each row once, got {len(twice)} of 30 twice, resent within {max(gaps[i] for i in twice)} s of success"
    )
    sys.exit(1)
print("HOLDS: each row once")
