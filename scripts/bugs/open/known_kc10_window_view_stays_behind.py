"""A view that is behind catches up unaided.

Trigger: a view gives each of 400,000 readings its rank among all, and one low reading arrives
every 50 ms.
Expected: it can be read. Got: 40001 "catching up" after a minute's wait, for as long as the
trickle goes on.
Control: the trickle stops before the read.
"""

import sys
import threading
import time

import psycopg

from lab import Cluster


def trickle():
    with cluster.connect(2) as other:
        while not done.wait(0.05):
            other.execute("INSERT INTO readings VALUES (0, 1)")


with Cluster(sys.argv[1]) as cluster, cluster.connect(1) as db:
    db.execute("ALTER SYSTEM SET epoch_history = '5s'")
    db.execute("CREATE TABLE readings (site int, kw bigint)")
    db.execute("INSERT INTO readings SELECT g, g FROM generate_series(1, 400000) g")
    db.execute(
        "CREATE MATERIALIZED VIEW ranks AS SELECT site, kw, rank() OVER (ORDER BY kw) FROM readings"
    )
    done = threading.Event()
    thread = threading.Thread(target=trickle)
    thread.start()
    try:
        time.sleep(3)
        if "--control" in sys.argv:
            done.set()
        got = db.execute("SELECT count(*) FROM ranks WHERE site = 7").fetchone()[0]
    except psycopg.Error as error:
        got = f"{error.sqlstate} {error}"
    finally:
        done.set()
        thread.join()
if got != 1:
    print(f"BUG: expected 1 row from the view, got {got}")
    sys.exit(1)
print("HOLDS: the view can be read")
