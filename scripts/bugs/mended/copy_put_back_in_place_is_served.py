"""Old copies that are put back over the nodes' folders are served without `--accept-copy`.

Promise: A cluster of only copied folders serves nothing until the copies are accepted.
Only snapshots of whole disks, and file systems without birth times, are excused.
Trigger: the folders are copied at one instant, while the nodes are frozen. Nine more rows are
saved. The nodes stop, and `cp -a COPY/. FOLDER` puts the files back.
Right: the nodes wait, or have all ten rows.
Control: each folder is removed before its copy is put back.
"""

import signal
import sys

from _change import CONTROL, count, verdict

from lab import Cluster, sh

with Cluster(sys.argv[1]) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE t (n int)")
    db.execute("INSERT INTO t VALUES (0)")
    for n in cluster.nodes:
        cluster.pause(n)
    for n, node in cluster.nodes.items():
        sh("cp", "-a", node.data, cluster.folder / f"copy{n}")
    for n in cluster.nodes:
        cluster.resume(n)
    cluster.wait_whole()
    for row in range(1, 10):
        db.execute("INSERT INTO t VALUES (%s)", [row])

    cluster.kill(*cluster.nodes, how=signal.SIGTERM)
    for n, node in cluster.nodes.items():
        if CONTROL:
            cluster.swap_disk(n)
        sh("cp", "-a", f"{cluster.folder}/copy{n}/.", node.data)
    for n in cluster.nodes:
        cluster.start(n)
    try:
        cluster.wait_whole(20)
        rows = count(cluster.connect(), "t")
    except TimeoutError:
        rows = None
verdict(
    [f"expected a wait or 10 rows, got {rows}"] * (rows not in (None, 10)), "nothing old is served"
)
