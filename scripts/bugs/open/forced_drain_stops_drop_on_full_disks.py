"""On nearly full disks epochs take in no rows, and `DROP` still works (F11).

Trigger: a stream with two views by meter and time is written steadily, so that rows are deferred.
Other files then leave 20 MiB of each node's 1,000 MiB. The writer stops, and the operator drops
one of the views. `--control` stops the writer earlier, and waits until no row is deferred.
Expected: the DROP succeeds.
Comes: the rows were deferred for both views, so the DROP must drain them, and has no room for that.
No epoch commits any more, and the DROP gets 40003.
"""

import os
import sys
import threading
import time
import urllib.request

import psycopg

from lab import Cluster


def fill(leave: int) -> None:
    for node in cluster.nodes.values():
        disk = os.statvfs(node.folder)
        with open(node.folder / f"other{leave}", "w") as file:
            os.posix_fallocate(file.fileno(), 0, disk.f_bavail * disk.f_frsize - leave)
    time.sleep(3)


def deferred() -> float:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    pages = (opener.open(f"http://{it.host}:8433/metrics").read() for it in cluster.nodes.values())
    lines = (line for page in pages for line in page.decode().splitlines())
    return sum(float(it.split()[-1]) for it in lines if it.startswith("tidemark_deferred_rows"))


def load() -> None:
    with cluster.connect(2) as own:
        while not stop.wait(0.08):
            try:
                own.execute("INSERT INTO live SELECT now(), g, g FROM generate_series(1, 8000) g")
            except psycopg.errors.DiskFull:
                return


with Cluster(sys.argv[1], disk="1000M") as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE live (ts timestamptz, meter int, v int) WITH (shard_by = 'meter')")
    for unit in ("minute", "hour"):
        db.execute(
            f"CREATE MATERIALIZED VIEW by_{unit} AS SELECT meter, date_trunc('{unit}', ts),"
            " sum(v), max(v) FROM live GROUP BY 1, 2"
        )
    fill(300 << 20)
    stop = threading.Event()
    (writer := threading.Thread(target=load)).start()
    time.sleep(10)
    while not deferred():
        time.sleep(0.2)
    if "--control" in sys.argv:
        stop.set()
        writer.join()
        while deferred():
            time.sleep(0.5)
    fill(20 << 20)
    stop.set()
    writer.join()
    try:
        db.execute("SET statement_timeout = '20s'")
        db.execute("DROP MATERIALIZED VIEW by_hour")
    except psycopg.Error as error:
        why = cluster.command("status").stdout.splitlines()[-1]
        print(f"BUG: expected the DROP to work, got {error.sqlstate} after 20 s; {why}")
        sys.exit(1)
print("HOLDS: the DROP has worked")
