"""On a nearly full disk no more rows go cold, though that is what would make room.

Promise: a store that is away only costs time, and old rows go cold (docs/cold.md).
Trigger: the disk falls under its limit while the store is away, and the store returns.
Right: the waiting rows go cold.
Control: the disk has room.
"""

import os
import shutil
import sys
import time

from _change import until
from _keep import CONTROL, ask, run, verdict

from lab import Cluster

COLD = "SELECT coalesce(sum(row_count), 0) FROM system.cold_objects"
INSERT = "INSERT INTO readings SELECT random() FROM generate_series(1, 100000)"
INIT = ("--regions", "1", "--partitions", "1")
with Cluster(sys.argv[1], nodes=1, init=INIT, disk="750M") as cluster:
    share, away, node = cluster.folder / "share", cluster.folder / "away", cluster.nodes[1]
    run(
        db := cluster.connect(),
        f"ALTER SYSTEM SET cold_store = 'file://{share}'",
        "CREATE TABLE readings (kw float8) WITH (cold_after = '1 second')",
        INSERT,
    )
    assert until(lambda: ask(db, COLD) == "100000")
    share.rename(away)
    run(db, INSERT)
    time.sleep(12)
    with open(node.folder / "filler", "wb") as filler:
        for _ in range(0 if CONTROL else 4):
            total, _, free = shutil.disk_usage(node.folder)
            more = max(0, free - total * 8 // 100)
            os.posix_fallocate(filler.fileno(), 0, os.fstat(filler.fileno()).st_size + more)
            time.sleep(1)
    away.rename(share)
    is_cold = until(lambda: ask(db, COLD) == "200000", 45)
    print([line for line in node.log.read_text().splitlines() if "cold tier" in line])
    found = f"{ask(db, COLD)} of 200000 rows are cold"
verdict(not is_cold and found, found)
