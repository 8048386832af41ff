"""Promise: DROP gives a keyed table's or view's room back, once no readable epoch has it.

Trigger: a keyed table is dropped, and no other keyed table or view changes afterwards. The disk has
room, `epoch_history` is 5 s, and a stream without views takes writes all the while.
Right result: the table's files go with the next checkpoint, in about a minute.
Control: another keyed table is written once after the DROP.
"""

import sys
import time

from _disks import ROWS

import lab

PATIENCE = 150

with lab.Cluster(sys.argv[1], nodes=1) as cluster:

    def stored_mib():
        total = 0
        for file in (cluster.nodes[1].data / "replicas").glob("state-*/*/*.runs"):
            total += file.stat().st_size if file.exists() else 0
        return total >> 20

    with cluster.connect() as db:
        db.execute("ALTER SYSTEM SET epoch_history = '5s'")
        db.execute(
            "CREATE TABLE big (k int PRIMARY KEY, v text); CREATE TABLE other (k int PRIMARY KEY)"
        )
        db.execute("CREATE TABLE stream (k int)")
        for part in range(10):
            db.execute("INSERT INTO big " + ROWS.format(part))
    time.sleep(8)
    cluster.kill(1)  # only so that the first checkpoint comes at once
    cluster.start(1)
    cluster.wait_whole()
    deadline = time.monotonic() + 90
    while (before := stored_mib()) < 40:
        assert time.monotonic() < deadline, "the table was never checkpointed"
        time.sleep(1)
    with cluster.connect() as db:
        db.execute("DROP TABLE big")
        if "--control" in sys.argv:
            db.execute("INSERT INTO other SELECT generate_series(1, 500)")
        started = time.monotonic()
        while (after := stored_mib()) > before / 4 and time.monotonic() < started + PATIENCE:
            db.execute("INSERT INTO stream VALUES (1)")
            time.sleep(1)
if after > before / 4:
    print(
        f"BUG: expected the dropped table's files to go; {PATIENCE} s later they still take {after} MiB"
    )
    sys.exit(1)
print(f"HOLDS: {before} MiB went down to {after} in {time.monotonic() - started:.0f} s")
