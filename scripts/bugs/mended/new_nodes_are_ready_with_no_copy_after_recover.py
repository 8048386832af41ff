"""After `recover`, replacement nodes at new addresses pass `/readyz` while they hold nothing.

Promise: A second or third node passes `/readyz` only once it has a copy of everything,
and then the next node may be restarted.
Trigger: two of three nodes are lost, `recover` runs, and two nodes start at new addresses.
Right: they become ready, and the cluster serves when the survivor then gets SIGTERM.
Control: they start at the lost addresses.
"""

import signal
import sys
import time

from _change import CONTROL, ask, until, verdict

from lab import Cluster

with Cluster(sys.argv[1], memory="512MiB") as cluster:
    with cluster.connect() as db:
        db.execute("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n")
    time.sleep(1)
    cluster.kill(2, 3)
    time.sleep(3)
    cluster.command("recover", "--accept-data-loss").check_returncode()
    if CONTROL:
        new = [2, 3]
        for n in new:
            cluster.swap_disk(n)
            cluster.start(n)
    else:
        new = [cluster.add(), cluster.add()]
    faults = []
    if until(lambda: all(map(cluster.ready, new)), 100):
        held = [len(list(cluster.nodes[n].data.glob("replicas/*"))) for n in new]
        db = cluster.connect(new[0], options="-c statement_timeout=5s -c read_fenced=on")
        cluster.kill(1, how=signal.SIGTERM)
        if not until(lambda: ask(db, "SELECT count(*) FROM t") == [(1000,)], 20):
            found = ask(db, "SELECT count(*) FROM t")
            faults.append(
                f"expected 1000 rows from two ready nodes, got {found}; they had {held} replicas"
            )
    else:
        faults.append("the new nodes never became ready")
verdict(faults, "no node was ready before it had its copies")
