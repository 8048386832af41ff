"""On nearly full disks `DROP` still works, so that it can make room (F11).

Trigger: a cluster of 1,000 regions. Other files leave 20 MiB of each node's
1,000 MiB. The operator drops a table. `--control` has 100 regions.
Expected: the DROP succeeds, and epochs go on.
Comes: no epoch commits any more, since even an empty one lists every region's pin, and so is over
the 4 KiB that the meta group then takes. The DROP gets 40003, and the table stays.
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


REGIONS = "100" if "--control" in sys.argv else os.environ.get("REGIONS", "1000")
with Cluster(sys.argv[1], disk="1000M", init=("--regions", REGIONS)) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE old (i int); INSERT INTO old SELECT generate_series(1, 1000)")
    db.execute("FLUSH")
    fill(300 << 20)
    fill(20 << 20)
    try:
        db.execute("SET statement_timeout = '20s'")
        db.execute("DROP TABLE old")
    except psycopg.Error as error:
        why = cluster.command("status").stdout.splitlines()[-1]
        print(f"BUG: expected the DROP to work, got {error.sqlstate} after 20 s; {why}")
        sys.exit(1)
print("HOLDS: the DROP has worked")
