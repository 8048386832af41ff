"""Promise: a node with a damaged disk catches up by itself.

Trigger: a node restarts, and every read of one log file, not the newest, gives EIO, as from bad sectors. strace injects that.
Right: the node sets its log aside and becomes ready.
Control: the same errors, on the newest file.
"""

import os
import sys
import time

from _keep import CONTROL, run, verdict

import lab

with lab.Cluster(sys.argv[1]) as cluster:
    run(db := cluster.connect(), "CREATE TABLE t (note text)")
    node = cluster.nodes[3]
    for _ in range(300):
        db.execute("INSERT INTO t VALUES (%s)", [os.urandom(500_000).hex()])
        if len(list(node.data.rglob("*.raftlog"))) > 1:
            break
    run(db, "INSERT INTO t VALUES ('')", "FLUSH")
    cluster.kill(3)
    files = sorted(node.data.rglob("*.raftlog"))
    assert len(files) > 1, "the log has only one file"
    node.inside += [
        "strace",
        "-D",
        "-f",
        "--seccomp-bpf",
        "-o",
        "/dev/null",
        "-P",
        files[-1 if CONTROL else 0],
    ]
    node.inside += ["-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO"]
    cluster.start(3)
    deadline = time.monotonic() + 90
    while cluster.alive(3) and not cluster.ready(3) and time.monotonic() < deadline:
        time.sleep(0.5)
    is_ready, said = cluster.ready(3), node.log.read_text().splitlines()[-1][-200:]

verdict(not is_ready and f"the node does not come back: {said}", "the node is ready")
