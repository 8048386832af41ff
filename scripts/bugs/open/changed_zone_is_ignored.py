"""A node's `--zone` is read only when it first joins, so zones that are set later spread nothing.

Promise: replicas go to different zones as far as there are enough, and a node's own settings
take a restart.
Trigger: six nodes are founded without `--zone`. Each is then restarted with one of three zones,
and one zone is lost.
Expected: `system.nodes` shows the zones, and the cluster serves without that zone.
Comes: every node is still in zone `default`, with no warning, and the loss of two nodes stops
the cluster.
With --control the zones are given from the start.
"""

import sys
import time

import psycopg

from lab import Cluster


class Zoned(Cluster):
    has_zones = "--control" in sys.argv

    def start(self, n):
        if self.has_zones and "--zone" not in self.nodes[n].flags:
            self.nodes[n].flags += ["--zone", f"rack-{(n + 1) // 2}"]
        super().start(n)


with Zoned(
    sys.argv[1], nodes=6, memory="256MiB", init=("--regions", "6", "--partitions", "2")
) as cluster:
    cluster.has_zones = True
    for n in cluster.nodes:
        cluster.kill(n)
        cluster.start(n)
        cluster.wait_whole()
    if not all(map(cluster.alive, cluster.nodes)):
        print("HOLDS: a node refuses to change its zone")
        sys.exit(0)
    time.sleep(30)
    cluster.wait_whole()
    zones = sorted({row[0] for row in cluster.connect(6).execute("SELECT zone FROM system.nodes")})
    cluster.kill(1, 2)
    time.sleep(5)
    try:
        cluster.connect(6).execute("FLUSH")
        served = "success"
    except psycopg.Error as error:
        served = error.sqlstate

if len(zones) != 3 or served != "success":
    print(
        f"BUG: expected three zones and service without one, got zones {zones}, and {served} for FLUSH"
    )
    sys.exit(1)
print("HOLDS: three zones, and the cluster serves without one")
