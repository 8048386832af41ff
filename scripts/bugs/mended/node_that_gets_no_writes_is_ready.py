"""A node that has received no write for 20 s passes /readyz, so a rolling restart goes on and stops all writes.

Promise: /readyz is 200 only when the next node may be restarted.
Trigger: one node's link drops large packets, as with a wrong MTU. Its pulses arrive, but no entry does. An operator stops
the next node once all pass /readyz.
Right: that node fails /readyz, or writes go on without the next one.
Control: the link is sound.
"""

import os
import signal
import sys
import time

from cases import answer
from lab import Cluster, sh

RULES = "table ip lab {\nchain in {\ntype filter hook input priority 0;\nmeta length > 1400 drop\n}\n}\n"
with Cluster(sys.argv[1]) as cluster, cluster.connect(1) as db:
    db.execute("CREATE TABLE events (body text)")
    db.execute("SET statement_timeout = '20s'")
    write = f"INSERT INTO events VALUES ('{os.urandom(4000).hex()}')"
    if "--control" not in sys.argv:
        sh(*cluster.nodes[2].inside, "nft", "-f", "-", stdin=RULES)
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        answer(db, write)
        time.sleep(0.05)
    try:
        cluster.wait_whole(20)
    except TimeoutError:
        print("HOLDS: the node that lacks writes is not ready")
        sys.exit(0)
    print(cluster.command("status", ask=[1]).stdout)
    cluster.kill(3, how=signal.SIGTERM)
    code = answer(db, write)
if code:
    print(f"BUG: all nodes were ready, but once the next had stopped a write got {code}")
    sys.exit(1)
print("HOLDS: writes went on without the next node")
