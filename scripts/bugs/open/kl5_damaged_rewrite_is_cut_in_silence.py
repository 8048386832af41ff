"""Damage in the log's rewrite file is cut off in silence, and is not reported as damage.

Promise: damage before a finished sync is reported as damage. A damaged log is set aside, not
cut.
Trigger: node 1 takes enough writes to purge its log, and is stopped cleanly. One byte of the
first batch's header in its `.rewrite` file is changed, and it is started again.
Expected: the log is reported as damaged, and kept as `log.damaged`.
Comes: the file is cut back to its header, with every batch that was synced, and no message
speaks of that.
With --control the same byte of the newest `.raftlog` file is changed.
"""

import os
import signal
import sys
import time

from lab import Cluster

with Cluster(sys.argv[1], memory="256MiB", init=("--regions", "4", "--partitions", "1")) as cluster:
    node, db = cluster.nodes[1], cluster.connect(1)
    db.execute("CREATE TABLE r (pad text)")
    while max(file.stat().st_size for file in node.data.glob("log/*.rewrite")) < 1000:
        with db.cursor().copy("COPY r FROM STDIN") as copy:
            copy.write("".join(f"{os.urandom(500).hex()}\n" for _ in range(1000)))
        time.sleep(0.05)
    time.sleep(3)
    cluster.kill(1, how=signal.SIGTERM)
    file = max(node.data.glob("log/*.raftlog" if "--control" in sys.argv else "log/*.rewrite"))
    with open(file, "r+b") as opened:
        os.pwrite(opened.fileno(), b"\xff", 69 + 8)
    before, said = file.stat().st_size, len(node.log.read_text())
    cluster.start(1)
    time.sleep(3)
    cluster.wait_whole()
    if "the log is damaged" not in node.log.read_text()[said:]:
        print(
            f"BUG: expected a report of a damaged log, got none, and its file was cut from {before} to {file.stat().st_size} bytes"
        )
        sys.exit(1)
print("HOLDS: the damage was reported")
