"""Promise: on full disks writes get 53100, while reads, DROP and expiry go on.

Trigger: the partitions are split, and the copies need more room than the disks have. The disks
are above their free-space limit when it begins.
Right result: the split waits or is given up. A small table can be read, and DROP TABLE works.
Control: the same disks are filled by inserts into the keyed table, and not by a split.
"""

import sys
import time

from _disks import ROWS, attempt, free_mib, prepare

import lab

with lab.Cluster(sys.argv[1], memory="4GiB", disk="400M") as cluster:
    prepare(cluster, 130, 100, 40)  # slowly, so that the nodes have their reserves
    if "--control" in sys.argv:
        for part in range(10, 30):
            if (outcome := attempt(cluster, "INSERT INTO big " + ROWS.format(part))) != "ok":
                break
    else:
        outcome = attempt(cluster, "ALTER SYSTEM SET partitions = 24")
    time.sleep(10)
    print(f"{outcome}; MiB free: {free_mib(cluster)}")
    read = attempt(cluster, "SELECT count(*) FROM small", 30)
    drop = attempt(cluster, "DROP TABLE big", 45)
if (read, drop) != ("ok", "ok"):
    print(
        f"BUG: expected a read and a DROP to work on full disks; the read: {read}; the DROP: {drop}"
    )
    sys.exit(1)
print("HOLDS: a read and a DROP worked")
