"""A node keeps 128 MiB of a group's log for a dead follower, and no more.

Trigger: node 3 is down. About 50 MB are written and truncated, twelve times, and node 1 is
restarted after each. `--control` leaves out the restarts.
Expected: node 1's log is about as large as node 2's.
Comes: node 1 keeps all of it.
"""

import os
import signal
import sys
import time

from lab import Cluster


def log_mib(n):
    return sum(it.stat().st_size for it in cluster.nodes[n].data.glob("log/*")) >> 20


with Cluster(sys.argv[1], init=("--regions", "1", "--partitions", "1")) as cluster:
    cluster.connect(2).execute("CREATE TABLE r (t text)")
    cluster.kill(3)
    time.sleep(12)
    rows = "".join(os.urandom(500).hex() + "\n" for _ in range(5000))
    for _ in range(12):
        db = cluster.connect(2)
        for _ in range(10):
            with db.cursor().copy("COPY r FROM STDIN") as copy:
                copy.write(rows)
        db.execute("TRUNCATE r")
        if "--control" not in sys.argv:
            cluster.kill(1, how=signal.SIGTERM)
            cluster.start(1)
            time.sleep(4)
        print(log_mib(1), log_mib(2))
    time.sleep(75)
    first, second = log_mib(1), log_mib(2)

if first > second + 128:
    print(f"BUG: expected about {second} MiB of log, as on node 2, got {first} MiB")
    sys.exit(1)
print(f"HOLDS: {first} and {second} MiB")
