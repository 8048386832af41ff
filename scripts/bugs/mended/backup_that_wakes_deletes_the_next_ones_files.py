"""Promise: a place takes one backup at a time, and one that succeeds can be restored.

Trigger: a backup stalls just after its manifest, since the store is slow to answer that write.
The next backup is refused, and the operator deletes the claim as its error suggests. The first wakes while that one writes.
Right: the last backup passes `restore --check`.
Control: the first wakes before the next begins.
"""

import sys
import threading

from _keep import CONTROL, begin, run, tool, until, verdict
from _store import Store, flaw

import lab

with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    store, stalled, woken = Store(), [], threading.Event()
    run(db := cluster.connect(), "CREATE TABLE t AS SELECT 1 AS n")
    tool(cluster, "backup", "s3://b/p")

    def stall(_):
        if not stalled and sum("manifest" in it for it in store.objects.copy()) == 2:
            stalled.append(True)
            woken.wait(60)

    def wake(key=".parquet"):
        if key.endswith(".parquet"):
            woken.set()
            slow.wait(20)

    store.on_put, slow = stall, begin(cluster, "backup", "s3://b/p")
    try:
        until(lambda: stalled or slow.poll() is not None)
        CONTROL and wake()
        for claim in [it for it in store.objects if "unfinished-" in it]:
            del store.objects[claim]
        run(db, "INSERT INTO t VALUES (2)")
        store.on_put = wake
        tool(cluster, "backup", "s3://b/p")
        wrong = flaw(cluster, "s3://b/p")
    finally:
        slow.kill()
        slow.wait()

verdict(wrong and f"the backup succeeded, but: {wrong}", "the backup is whole")
