"""On disks with no byte left, `DROP TABLE` succeeds and frees nothing, so writes stay refused.

Promise: `DROP` still works on full disks, so that it can make room. Each node keeps a reserve
for that.
Trigger: other files slowly take all the rest of each node's 600 MiB disk. The operator drops a
table of 150 MB.
Expected: its segments go, and writes are taken again within 100 s.
Comes: the segments are deleted only after a new manifest, for which there is no room. The
reserve is never given up, since only a failed write to the log does that. Writes keep getting
53100.
With --control the other files leave 16 MiB, which is also below the limit for writes.
"""

import os
import subprocess
import sys
import time

import psycopg

from lab import Cluster


def room(node):
    disk = os.statvfs(node.folder)
    return disk.f_bavail * disk.f_frsize


def fill(leave):
    for node in cluster.nodes.values():
        if room(node) > leave:
            argv = [
                "fallocate",
                "--length",
                str(room(node) - leave),
                node.folder / f"other{time.time()}",
            ]
            subprocess.run(argv, check=False, capture_output=True)
    time.sleep(1.5)


def write(table):
    try:
        with db.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            copy.write("".join(f"{i}\t{os.urandom(500).hex()}\n" for i in range(500)))
    except psycopg.Error as error:
        return error.sqlstate


with Cluster(sys.argv[1], memory="256MiB", disk="600M") as cluster:
    db = cluster.connect(1)
    db.execute("ALTER SYSTEM SET epoch_history = '1s'")
    db.execute("CREATE TABLE old (i int, pad text)")
    db.execute("CREATE TABLE live (i int, pad text)")
    for _ in range(300):
        assert not write("old")
    db.execute("FLUSH")
    time.sleep(3)
    fill(180 << 20)
    assert all((node.data / "log.reserve").exists() for node in cluster.nodes.values())
    for _ in range(3):
        fill(16 << 20 if "--control" in sys.argv else 0)
    assert write("live") == "53100"
    db.execute("DROP TABLE old")
    for _ in range(20):
        if not (refusal := write("live")):
            break
        time.sleep(5)
    free = [room(node) >> 20 for node in cluster.nodes.values()]

if refusal:
    print(
        f"BUG: expected room and writes after the DROP, got {refusal} still after 100 s, with {free} MiB free"
    )
    sys.exit(1)
print(f"HOLDS: writes are taken again, with {free} MiB free")
