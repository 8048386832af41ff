"""During an upgrade, `restore --table` overwrites a confirmed write, and reports success.

Promise: reads and writes get 55000 until the table has all its rows (docs/backup.md). The journal
says that nodes of 0.4.0 still let writes in, and that the count of rows then fails the command.
Trigger: two nodes of three and the command are of this release. A client of the third goes on
writing to a keyed table while that is restored.
Right: the write or the command fails, or the row keeps its new value.
Control: the client writes through a node of this release.
Cause: `FinishTable::rows` needs format 5 (crates/backup/src/mod.rs:228), so no count is
made in just the case that needs it (one_table.rs:125).
Needs BINARY_0_4.
"""

import os
import signal
import sys
from pathlib import Path

from _keep import CONTROL, ask, begin, run, tool, verdict

from lab import Cluster

with Cluster(os.environ["BINARY_0_4"]) as cluster:
    cluster.binary = str(Path(sys.argv[1]).resolve())
    for n in (1, 2):
        cluster.kill(n, how=signal.SIGTERM)
        cluster.start(n)
        cluster.wait_whole()
    run(
        db := cluster.connect(1 if CONTROL else 3),
        "CREATE TABLE meters (id int PRIMARY KEY, state text)",
        "INSERT INTO meters SELECT n, 'old' FROM generate_series(1, 100000) n",
    )
    tool(cluster, "backup", place := cluster.folder / "backup")
    run(db, "DROP TABLE meters")
    restore = begin(cluster, "restore", place, "--table", "meters", "--jobs", 1)
    print(restore.stdout.readline())
    # It stands for a large table, or a slow store.
    restore.send_signal(signal.SIGSTOP)
    error = ask(db, "INSERT INTO meters SELECT n, 'new' FROM generate_series(1, 100) n")
    restore.send_signal(signal.SIGCONT)
    print(restore.communicate()[0])
    kept = ask(db, "SELECT count(*) FROM meters WHERE state = 'new'")
is_lost = not error and not restore.returncode and kept != "100"
verdict(
    is_lost and f"the restore succeeded, and {kept} of 100 confirmed rows are left", error or kept
)
