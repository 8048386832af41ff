"""A query's join passes --memory when one long value, late on its larger side, matches thousands
of rows.

Promise: --memory is a cap. docs/operations.md admits this exception.
Trigger: 100,000 short texts and then one of 500 kB, whose key matches 4,000 rows of the other
table.
Expected: the answer within 512 MiB, or 53200.
Comes: the join has sized its batches by the narrow rows, and makes one of gigabytes before it
reserves. The control has no long value.
"""

import sys
import threading
from pathlib import Path

from lab import Cluster

CONTROL = "--control" in sys.argv
CAP_MIB = 512


def peak_of(cluster, work):
    """Node 1's peak resident MiB during the work, and the outcome. The node is killed at twice its cap."""
    process, peak, done = cluster.nodes[1].process, [0], threading.Event()

    def watch():
        while not done.wait(0.005) and process.poll() is None:
            peak[0] = max(
                peak[0], int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) >> 8
            )
            if peak[0] > 2 * CAP_MIB:
                process.kill()

    thread = threading.Thread(target=watch)
    thread.start()
    try:
        outcome = str(work())
    except Exception as error:
        outcome = (
            f"{getattr(error, 'sqlstate', None) or ''} {str(error).splitlines()[0][:70]}".strip()
        )
    done.set()
    thread.join()
    return peak[0], outcome


def judge(cluster, cases):
    """Runs each case on a freshly started node."""
    over = []
    for name, work in cases.items():
        peak, outcome = peak_of(cluster, work)
        print(f"{name}: peak {peak} MiB; {outcome}", flush=True)
        if peak > 1.25 * CAP_MIB or not cluster.alive(1):
            over.append(f"{name} {peak} MiB")
        cluster.kill(1)
        cluster.start(1)
        cluster.wait_whole()
    return over


with Cluster(sys.argv[1], nodes=1, memory=f"{CAP_MIB}MiB") as cluster:
    db = cluster.connect(1)
    db.execute("CREATE TABLE large (k int, note text); CREATE TABLE small (k int, n int)")
    db.execute("INSERT INTO small SELECT g % 2, g FROM generate_series(1, 8000) g")
    db.execute("INSERT INTO large SELECT g + 1, 'n' || g FROM generate_series(1, 100000) g")
    db.execute("INSERT INTO small SELECT g + 1, g FROM generate_series(1, 100000, 10) g")
    db.execute("INSERT INTO large VALUES (0, %s)", ["z" * (10 if CONTROL else 500_000)])
    db.execute("FLUSH")
    sql = "SELECT max(length(note) + n) FROM large JOIN small USING (k)"
    over = judge(cluster, {"join": lambda: cluster.connect(1).execute(sql).fetchall()})

if over:
    print(
        f"BUG: expected at most {CAP_MIB} MiB, or 53200; got {', '.join(over)} (killed at twice the cap)"
    )
    sys.exit(1)
print(f"HOLDS: the node stayed within its {CAP_MIB} MiB")
