"""Promise: on full disks DROP goes on, and writes are refused only until there is room.

Trigger: inserts into one keyed table fill the disks until they get 53100. The nodes have their
reserves. That table, which holds nearly all of the data, is dropped a minute later.
Right result: its room is given back, and writes to another table work again.
Control: a tiny keyed table is dropped next, so that the first DROP is not the partitions' last change.
"""

import sys
import time

from _disks import ROWS, attempt, free_mib, prepare

import lab

WRITE = "INSERT INTO small SELECT x, md5(x::text) FROM generate_series(1, 100) x"
PATIENCE = 150

with lab.Cluster(sys.argv[1], memory="512MiB", disk="400M") as cluster:
    attempt(cluster, "CREATE TABLE spare (k int PRIMARY KEY)")
    attempt(cluster, "INSERT INTO spare SELECT generate_series(1, 500)")
    prepare(cluster, 130, 100, 60)
    for part in range(10, 30):
        if (outcome := attempt(cluster, "INSERT INTO big " + ROWS.format(part))) != "ok":
            break
    time.sleep(65)
    print(f"{outcome}; MiB free: {free_mib(cluster)}")
    print("DROP:", attempt(cluster, "DROP TABLE big", 60))
    if "--control" in sys.argv:
        time.sleep(2)
        print("second DROP:", attempt(cluster, "DROP TABLE spare", 60))
    deadline = time.monotonic() + PATIENCE
    while True:
        outcome, free = attempt(cluster, WRITE), free_mib(cluster)
        holds = outcome == "ok"
        if holds or time.monotonic() > deadline:
            break
        time.sleep(3)
    if not holds:
        print(*cluster.nodes[2].log.read_text().splitlines()[-3:], sep="\n")
if not holds:
    print(
        f"BUG: expected room after the DROP; {PATIENCE} s later {free} MiB are free, and a write gets: {outcome}"
    )
    sys.exit(1)
print(f"HOLDS: after the DROP {free} MiB are free, and writes work")
