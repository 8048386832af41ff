"""On nearly full disks "tables can still be dropped, and rows expire" (F11, docs/replication.md).

Trigger: a view shows the last 15 seconds of a stream, which has 20,000 rows. Other files fill the
disks in steps, and leave 20 MiB of 1,000. Once the rows have left the view's window, the operator
drops another table. `--control` gives the view a window of a day.
Expected: the DROP succeeds.
Comes: every attempt must take those rows out of the view, and has no room for that. So no epoch
commits any more, and the DROP gets 40003.
"""

import os
import sys
import time

import psycopg

from lab import Cluster


def fill(leave: int) -> None:
    for node in cluster.nodes.values():
        disk = os.statvfs(node.folder)
        with open(node.folder / f"other{leave}", "w") as file:
            os.posix_fallocate(file.fileno(), 0, disk.f_bavail * disk.f_frsize - leave)
    time.sleep(3)


WINDOW = "1 day" if "--control" in sys.argv else "15 seconds"
with Cluster(sys.argv[1], disk="1000M") as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE old (i int); INSERT INTO old VALUES (1)")
    db.execute("CREATE TABLE live (ts timestamptz, meter int, v int)")
    db.execute(
        "CREATE MATERIALIZED VIEW recent AS SELECT meter, sum(v) FROM live"
        f" WHERE ts > now() - interval '{WINDOW}' GROUP BY 1"
    )
    db.execute("INSERT INTO live SELECT now(), g, g FROM generate_series(1, 20000) g")
    db.execute("FLUSH")
    for leave in (300, 60, 20):
        fill(leave << 20)
    time.sleep(9)
    try:
        db.execute("SET statement_timeout = '20s'")
        db.execute("DROP TABLE old")
    except psycopg.Error as error:
        why = cluster.command("status").stdout.splitlines()[-1]
        print(f"BUG: expected the DROP to work, got {error.sqlstate} after 20 s; {why}")
        sys.exit(1)
print("HOLDS: the DROP has worked")
