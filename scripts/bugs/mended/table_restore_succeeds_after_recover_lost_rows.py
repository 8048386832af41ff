"""`restore --table` reports success and lifts its fence, though `recover` has lost rows of it.

Promise: the table cannot be read until it has all its rows (docs/backup.md).
Trigger: during the restore one node is down, and then two others are lost. The first returns, and
`recover` runs within the two minutes for which the restore keeps trying.
Right: the restore fails, as a whole one does, or the table has all its rows.
Control: that node is not down, so nothing is lost.
Cause: the count is the meta group's total of rows that were ever taken in, which a recovery does
not lower (crates/backup/src/one_table.rs:124). `spoil_restore` covers only whole restores.
"""

import signal
import sys
import time

from _keep import CONTROL, ask, begin, run, tool, until, verdict

from lab import Cluster

ROWS = 1_200_000
with Cluster(sys.argv[1], nodes=4, init=("--regions", "8", "--partitions", "4")) as cluster:
    # The meta group is on the three nodes with the lowest ids.
    stays, behind, *lost = sorted(cluster.nodes, key=cluster.node_id)
    run(
        db := cluster.connect(stays),
        "CREATE TABLE readings (id int) WITH (shard_by = 'id')",
        *(
            f"SET write_id = 'p{n}:1'; INSERT INTO readings SELECT generate_series(1, {ROWS // 40})"
            for n in range(40)
        ),
        "SET read_fenced = on",
    )
    tool(cluster, "backup", place := cluster.folder / "backup")
    restore = begin(cluster, "restore", place, "--table", "readings", "--as", "copy", "--jobs", 1)
    restore.stdout.readline()
    # These pauses stand for a large table.
    restore.send_signal(signal.SIGSTOP)
    time.sleep(2)
    if not CONTROL:
        cluster.kill(behind)
        time.sleep(3)
    while int(ask(db, "SELECT count(*) FROM copy")) < ROWS // 4:
        restore.send_signal(signal.SIGCONT)
        time.sleep(0.003)
        restore.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
    time.sleep(1)
    cluster.kill(*lost)
    if not CONTROL:
        cluster.start(behind)
    restore.send_signal(signal.SIGCONT)
    time.sleep(3)
    tool(cluster, "recover", "--accept-data-loss")
    print(restore.communicate()[0])
    until(lambda: not ask(db, "FLUSH"))
    found = ask(cluster.connect(stays), "SELECT count(*) FROM copy")
is_wrong = found != str(ROWS) and not found.startswith("ERROR 55000")
verdict(is_wrong and f"the table is served with {found} of {ROWS} rows", found)
