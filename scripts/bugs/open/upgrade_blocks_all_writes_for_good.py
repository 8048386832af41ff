"""A minute after the upgrade of a cluster that was in use, every write fails, for good.

Promise: Folders of format 3 open whole, and writers wait only under overload.
Trigger: 0.2.0 takes small inserts for a minute, so a checkpoint has some unflushed writes. The
producers stop, all nodes get SIGTERM, and start with this release, as docs/upgrading.md says.
Nothing is written for 80 s, in which every region flushes.
Right: the next INSERT is saved, also after one more restart.
Control: the cluster runs this release from the start.
Needs BINARY_0_2.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _change import CONTROL, ask, metric, old_binary, restart_all, verdict

from lab import Cluster

INSERT = "INSERT INTO readings VALUES (now(), 1)"


def produce(number: int) -> None:
    with cluster.connect(1 + number % 3) as db:
        while time.monotonic() < end:
            db.execute(INSERT)
            time.sleep(0.03)


with Cluster(sys.argv[1] if CONTROL else old_binary()) as cluster:
    cluster.connect().execute("CREATE TABLE readings (ts timestamptz, kw int)")
    end = time.monotonic() + 62
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(produce, range(16)))

    restart_all(cluster, sys.argv[1])
    cluster.connect().execute(INSERT)
    time.sleep(80)
    print(
        "unflushed bytes:", *(metric(cluster, n, "tidemark_unflushed_bytes") for n in cluster.nodes)
    )
    faults = []
    if error := ask(cluster.connect(), INSERT):
        faults.append(f"expected an idle cluster to save a row, got {error}")
        restart_all(cluster, sys.argv[1])
        faults.append(f"after a restart: {ask(cluster.connect(), INSERT) or 'it is saved'}")
verdict(faults, "the row is saved")
