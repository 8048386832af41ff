"""Promise: a backup that succeeds can be restored, in "any store with its protocol".

Trigger: the store lists the second backup's manifest a second late.
Right: that backup passes `restore --check`.
Control: listings are prompt.
"""

import sys

from _keep import CONTROL, run, tool, verdict
from _store import Store, flaw

import lab

with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    store = Store()
    run(db := cluster.connect(), "CREATE TABLE t AS SELECT 1 AS n")
    tool(cluster, "backup", "s3://b/p")
    run(db, "INSERT INTO t VALUES (2)")
    store.is_listed = lambda key, age: (
        CONTROL or age > 1 or not ("backup-" in key and "manifest" in key)
    )
    tool(cluster, "backup", "s3://b/p")
    store.is_listed = lambda *_: True
    wrong = flaw(cluster, "s3://b/p")

verdict(wrong and f"the backup succeeded, but: {wrong}", "the backup is whole")
