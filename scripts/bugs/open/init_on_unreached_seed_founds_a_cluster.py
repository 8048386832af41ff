"""A second `init` fails.

Trigger: node 1 is every node's only seed. It starts on an empty folder while it is cut off, and
`init` is run on it. In the control it is not cut off.
Expected: `init` fails.
Comes: it founds a second cluster.
"""

import sys

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster:
    cluster.add(), cluster.add()
    cluster.wait_whole()
    cluster.kill(1)
    cluster.swap_disk(1)
    if "--control" not in sys.argv:
        cluster.split(1)
    cluster.start(1)
    done = cluster.command("init", ask=[1])

if done.returncode == 0:
    print("BUG: expected init to fail, and it founded a cluster")
    sys.exit(1)
print(f"HOLDS: {done.stderr}")
