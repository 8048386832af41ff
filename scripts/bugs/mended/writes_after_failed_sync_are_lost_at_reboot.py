"""Promise: an acknowledged write is on a majority's disks, and survives a power cut of all nodes.

Trigger: the three disks are thin volumes of one pool, which is full for a moment. Each node's sync fails, and it stops.
The pool gets room, the nodes are restarted, and they confirm 50 more writes. Then the machines reboot.
The disks never lie: each failed write was reported, and each later sync is real.
Right: all confirmed rows are there after the reboot.
Control: the pool is never full; the nodes are killed and restarted instead.
"""

import contextlib
import os
import re
import subprocess
import sys
import time

import psycopg
from _keep import CONTROL, ask, run, verdict

import lab

WRITE = "SET LOCAL write_id = 'meter:{}'; INSERT INTO t VALUES ({}, '{}')"
with contextlib.ExitStack() as stack:
    cluster = lab.Cluster(sys.argv[1], memory="512MiB", disk="400M")
    (pool := cluster.folder / "pool").mkdir()
    lab.sh("mount", "-t", "tmpfs", "-o", "size=1210M", "tmpfs", pool)
    for n in (1, 2, 3):
        (cluster.folder / f"node{n}.img").symlink_to(pool / f"{n}.img")
    stack.enter_context(cluster)
    stack.callback(lab.sh, "umount", "--lazy", pool)
    run(
        db := cluster.connect(),
        "CREATE TABLE t (n int, note text)",
        "INSERT INTO t VALUES (0, '')",
        "FLUSH",
    )

    if not CONTROL:
        # The pool backs every block but those of the logs that have never been written.
        for n in cluster.nodes:
            cluster.pause(n)
        for n, node in cluster.nodes.items():
            lab.sh("sync", "--file-system", node.folder)
            lab.sh("fallocate", "--length", "400M", pool / f"{n}.img")
            extents = subprocess.check_output(
                ["filefrag", "-v", "-b1024", max(node.data.rglob("*.raftlog"))], text=True
            )
            for first, last in re.findall(r"(\d+)\.\. *(\d+): +\d+:[^.\n]*unwritten", extents):
                lab.sh(
                    "fallocate",
                    "--punch-hole",
                    "--offset",
                    int(first) << 10,
                    "--length",
                    int(last) - int(first) + 1 << 10,
                    pool / f"{n}.img",
                )
        room = os.statvfs(pool)
        (pool / "filler").write_bytes(bytes(room.f_bavail * room.f_frsize))
        for n in cluster.nodes:
            cluster.resume(n)
        with contextlib.suppress(psycopg.Error):
            db.execute(WRITE.format(99, -1, os.urandom(30_000).hex()))
        time.sleep(5)
        (pool / "filler").unlink()
        for n, node in cluster.nodes.items():
            print(n, "runs" if cluster.alive(n) else node.log.read_text().splitlines()[-1][-150:])
    cluster.kill(*filter(cluster.alive, cluster.nodes))
    for n in cluster.nodes:
        cluster.start(n)
    cluster.wait_whole()
    run(cluster.connect(), *[WRITE.format(n, n, "") for n in range(1, 51)], "FLUSH")

    cluster.kill(1, 2, 3)
    for n, node in cluster.nodes.items():
        lab.sh("umount", node.folder)
        lab.sh("mount", "-o", "loop", f"{node.folder}.img", node.folder)
        cluster.start(n)
    with contextlib.suppress(TimeoutError):
        cluster.wait_whole(30)
    try:
        got = ask(
            cluster.connect(options="-c statement_timeout=60s"),
            "SELECT count(*) FROM t WHERE n >= 0",
        )
    except psycopg.Error as error:
        got = str(error)
    for node in cluster.nodes.values():
        print(
            *[line[:300] for line in node.log.read_text().splitlines() if "damaged" in line][:2],
            sep="\n",
        )
    print(cluster.command("status").stdout)

verdict(
    got != "51" and f"expected the 51 confirmed rows after the reboot, got: {got}",
    "all 51 confirmed rows are there",
)
