"""A second `init` succeeds on a seed node whose disk was replaced, and founds a second cluster at
its address.

Promise: a second `init` fails, and a node that starts at a known address is that node, whatever
its folder holds.
Trigger: all three nodes have `--join` with node 1 alone. Node 1 starts on an empty folder, and
a start-up script that always runs `init`, and counts on its refusal, does so at once. The other
two are running all the while.
Expected: `init` fails, node 1 rejoins, and a row written through it is seen on node 2.
Comes: `init` succeeds. Node 1 is ready as a cluster of its own, and acknowledges writes that
the others never get.
With --control `--join` names all three nodes.
"""

import subprocess
import sys
import time

from lab import Cluster


class OneSeed(Cluster):
    def start(self, n):
        size, self.size = self.size, 3 if "--control" in sys.argv else 1
        super().start(n)
        self.size = size


with OneSeed(sys.argv[1], memory="256MiB") as cluster:
    with cluster.connect(2) as db:
        db.execute("CREATE TABLE r (i int)")
        db.execute("INSERT INTO r VALUES (1)")
    cluster.kill(1)
    cluster.swap_disk(1)
    cluster.start(1)
    argv = [
        cluster.binary,
        "init",
        "--connect",
        f"{cluster.nodes[1].host}:7433",
        "--secret-file",
        cluster.folder / "secret",
    ]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=90, check=False)
    print(f"init exits with {done.returncode}: {done.stdout}{done.stderr}")
    time.sleep(5)
    cluster.wait_whole()
    with cluster.connect(1) as db:
        db.execute("CREATE TABLE IF NOT EXISTS r (i int)")
        db.execute("INSERT INTO r VALUES (2)")
    seen = []
    for n in (1, 2):
        with cluster.connect(n) as db:
            db.execute("FLUSH")
            seen.append([row[0] for row in db.execute("SELECT i FROM r ORDER BY i")])

if seen != [[1, 2], [1, 2]]:
    print(
        f"BUG: expected init to fail and rows [1, 2] everywhere, got {seen[0]} on node 1 and {seen[1]} on node 2"
    )
    sys.exit(1)
print("HOLDS: there is one cluster")
