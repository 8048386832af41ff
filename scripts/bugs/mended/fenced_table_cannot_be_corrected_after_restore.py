"""A table that was fenced in its backup counts as unfinished after its `restore --table` has ended.

So it takes no insert or correction, and another restore to its name drops it without a word.
Promise: inserts into a fenced table go on, and `read_fenced` lets its owner correct it
(docs/troubleshooting.md). Writes get 55000 only "until it has all its rows" (docs/backup.md).
Trigger: `recover` has fenced a table, and a backup was taken before it was corrected.
Right: the copy can be corrected behind its fence, and a restore of another table to its name fails.
Control: the fence is lifted before the backup.
Cause: `finish_table` leaves the restore's own fence in place of the backup's
(crates/backup/src/one_table.rs:136), and that text is all that marks an unfinished table.
"""

import contextlib
import sys
import threading
import time

import psycopg
from _keep import CONTROL, ask, run, tool, until, verdict

from lab import Cluster


def write(key: int) -> None:
    with contextlib.suppress(psycopg.OperationalError), cluster.connect() as own:
        while True:
            ask(own, f"INSERT INTO meters VALUES ({key + 10}, 0)")


with Cluster(sys.argv[1], init=("--regions", "3", "--partitions", "3")) as cluster:
    run(
        db := cluster.connect(),
        "CREATE TABLE meters (id int PRIMARY KEY, kw int)",
        "CREATE TABLE other (note text)",
        "INSERT INTO meters VALUES (1, 1)",
        "FLUSH",
    )
    for key in range(16):
        threading.Thread(target=write, args=(key,), daemon=True).start()
    time.sleep(2)
    cluster.kill(2, 3)
    time.sleep(3)
    tool(cluster, "recover", "--accept-data-loss")
    for n in (2, 3):
        cluster.swap_disk(n)
        cluster.start(n)
    cluster.wait_whole()
    run(db := cluster.connect(), "SET read_fenced = on")
    until(lambda: ask(db, "SELECT name FROM system.fences") == "meters", 15)
    if CONTROL:
        run(db, "ALTER TABLE meters ACCEPT")
    tool(cluster, "backup", place := cluster.folder / "backup")
    tool(cluster, "restore", place, "--table", "meters", "--as", "copy")
    writes = ["INSERT INTO copy VALUES (3, 3)", "UPDATE copy SET kw = 5 WHERE id = 1"]
    faults = [f"{write} got {error}" for write in writes if (error := ask(db, write))]
    if not tool(
        cluster, "restore", place, "--table", "other", "--as", "copy", must=False
    ).returncode:
        faults.append("a restore of another table has dropped the finished one")
verdict("; ".join(faults), "the restored table takes writes, and is not dropped")
