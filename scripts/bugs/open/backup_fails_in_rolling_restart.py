"""A backup goes on through faults that leave every group its majority.

Trigger: a rolling restart, by the book, passes over all three nodes while a backup is being
copied. The command is held with SIGSTOP meanwhile, in place of a large backup. The control
restarts only two nodes.

Expected: the backup ends with 0.
Comes: a node keeps the backup's epoch only in memory, so no replica can give it any more.
"""

import signal
import subprocess
import sys

from lab import Cluster

binary, is_control = sys.argv[1], "--control" in sys.argv

with Cluster(binary, memory="256MiB") as cluster:
    db = cluster.connect()
    for table in range(20):
        db.execute(f"CREATE TABLE meters{table} (id int PRIMARY KEY)")
        db.execute(f"INSERT INTO meters{table} SELECT generate_series(1, 1000)")
    words = [
        "--jobs",
        "1",
        "--connect",
        f"{cluster.nodes[1].host}:7433",
        "--secret-file",
        cluster.folder / "secret",
    ]
    argv = [cluster.binary, "backup", cluster.folder / "backup", *words]
    backup = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert backup.stdout.readline().startswith("backing up")
    backup.send_signal(signal.SIGSTOP)
    for n in (1, 2) if is_control else (1, 2, 3):
        cluster.kill(n, how=signal.SIGTERM)
        cluster.start(n)
        cluster.wait_whole()
    backup.send_signal(signal.SIGCONT)
    last = backup.communicate()[0].splitlines()[-1]

if backup.returncode:
    print(f"BUG: expected the backup to end with 0, got {backup.returncode}: {last}")
    sys.exit(1)
print(f"HOLDS: {last}")
