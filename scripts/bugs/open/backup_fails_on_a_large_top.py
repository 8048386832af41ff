"""A running cluster can be backed up, with its views' state.

Trigger: no fault. A view keeps the latest 100 rows of a stream whose rows have 1 MB each, far
below the limit on a row. The view works. The control keeps the latest 10.

Expected: `backup` exits 0.
Comes: every backup of the cluster fails. A group's first rows are one value of view state, a
value is never split over files, and a file must fit one message of 64 MiB.
"""

import base64
import os
import sys

from lab import Cluster

binary, is_control = sys.argv[1], "--control" in sys.argv
kept = 10 if is_control else 100

init = ("--regions", 2, "--partitions", 2)
with Cluster(binary, nodes=1, memory="2GiB", init=init) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE captures (n int, waveform text)")
    db.execute(
        f"CREATE MATERIALIZED VIEW latest AS SELECT * FROM captures ORDER BY n DESC LIMIT {kept}"
    )
    for first in range(0, 100, 5):
        with db.cursor().copy("COPY captures FROM STDIN") as copy:
            for n in range(first, first + 5):
                copy.write_row((n, base64.b64encode(os.urandom(750_000)).decode()))
        db.execute("FLUSH")
    assert db.execute("SELECT count(*) FROM latest").fetchone() == (kept,)
    done = cluster.command("backup", cluster.folder / "backup")

if done.returncode:
    why = done.stderr.strip().partition("deleted: ")[2]
    print(f"BUG: expected a backup, got exit {done.returncode}: {why}")
    sys.exit(1)
print("HOLDS: the backup is whole")
