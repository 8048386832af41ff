"""Promise: a second `init` fails, and an acknowledged write is on a majority of three replicas.

Trigger: all nodes have `--join` with node 1 alone. Its disk is replaced, and it starts while it is cut off.
A start-up script runs `init` without flags, as it always does. A producer then writes through node 1, after the network has healed.
Right: `init` fails, or every confirmed row is on every node. docs/promises.md admits the second cluster.
Control: node 1 is not cut off.
"""

import sys
import time

from _keep import CONTROL, ask, run, tool, verdict

import lab


class OneSeed(lab.Cluster):
    def start(self, n):
        size, self.size = self.size, 1
        super().start(n)
        self.size = size


with OneSeed(sys.argv[1], memory="256MiB") as cluster:
    run(cluster.connect(2), "CREATE TABLE r (i int)", "INSERT INTO r VALUES (1)")
    cluster.kill(1)
    cluster.swap_disk(1)
    CONTROL or cluster.split(1)
    cluster.start(1)
    time.sleep(2)
    tool(cluster, "init", must=False, ask=[1], timeout=90)
    cluster.heal()
    time.sleep(10)
    cluster.wait_whole()
    run(
        cluster.connect(1),
        "CREATE TABLE IF NOT EXISTS r (i int)",
        "INSERT INTO r VALUES (2)",
        "FLUSH",
    )
    got = [ask(cluster.connect(n), "SELECT i FROM r ORDER BY 1") for n in (1, 2)]

verdict(
    got != ["1, 2"] * 2
    and f"of the confirmed rows 1 and 2, node 1 has {got[0]} and node 2 has {got[1]}; both are ready",
    "there is one cluster",
)
