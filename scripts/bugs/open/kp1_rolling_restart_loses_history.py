"""`read_epoch` works for `epoch_history`.

Trigger: a keyed table takes several MB a second, and the three nodes are restarted in turn.
`--control` does not restart.
Expected: an epoch from before, well within `epoch_history`, reads as it did.
Comes: 72000.
"""

import os
import signal
import sys
import time

import psycopg

from lab import Cluster

QUERY = "SELECT count(*), max(t) FROM k"

with Cluster(sys.argv[1], init=("--regions", "1", "--partitions", "1")) as cluster:
    db = cluster.connect(1)
    db.execute("ALTER SYSTEM SET epoch_history = '5min'")
    db.execute("CREATE TABLE k (i int PRIMARY KEY, t text)")
    for part in range(40):
        with db.cursor().copy("COPY k FROM STDIN") as copy:
            copy.write("".join(f"{i}\t{os.urandom(250).hex()}\n" for i in range(10000)))
        if part == 5:
            epoch, *expected = db.execute(
                "SELECT current_epoch(), count(*), max(t) FROM k"
            ).fetchone()
            started = time.monotonic()
    for n in () if "--control" in sys.argv else cluster.nodes:
        cluster.kill(n, how=signal.SIGTERM)
        cluster.start(n)
        cluster.wait_whole()
    db = cluster.connect(1)
    try:
        db.execute(f"SET read_epoch = {epoch}")
        got = list(db.execute(QUERY).fetchone())
    except psycopg.Error as error:
        got = error.sqlstate

if got != expected:
    print(
        f"BUG: expected the rows of epoch {epoch} after {time.monotonic() - started:.0f} s of 300, got {str(got)[:40]}"
    )
    sys.exit(1)
print("HOLDS: the epoch reads as it did")
