"""Promise: a backup that succeeds can be restored, though a node dies and requests are sent again.

Trigger: a node dies in the middle of a share, so the backup deletes that share's files and writes them again.
The store's gateway answers one delete with 504, and passes it on only after the backup has ended.
Right: the backup passes `restore --check`.
Control: the refused delete is never passed on.
"""

import sys
import time

from _keep import CONTROL, run, tool, verdict
from _store import Store, flaw

import lab

with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    store, late, killed = Store(), [], []
    run(cluster.connect(), "CREATE TABLE t AS SELECT 1 AS n")

    def on_put(key):
        if key.endswith(".parquet") and not killed:
            killed.append(key)
            cluster.kill(1)
            cluster.start(1)
            cluster.wait_whole()

    store.on_put, store.may_delete = (
        on_put,
        lambda keys: late or keys != killed or late.extend(keys),
    )
    tool(cluster, "backup", "s3://b/p")
    time.sleep(1)
    for key in [] if CONTROL else late:
        store.objects.pop(key, None)
    wrong = flaw(cluster, "s3://b/p")

verdict(wrong and f"the backup succeeded, but: {wrong}", "the backup is whole")
