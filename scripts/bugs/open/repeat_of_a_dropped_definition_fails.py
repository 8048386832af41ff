"""The repeat of a saved write fails for good, once the table that it created is gone.

Promise: a named write can be sent again until it succeeds, and counts once.
Trigger: a named transaction creates a table and writes to another. The new table is dropped, and the
transaction is sent again.
Right: the repeat succeeds, and saves nothing.
Control: the table is not dropped.
"""

import sys

from _keep import CONTROL, ask, run, verdict

from lab import Cluster

WRITE = "SET LOCAL write_id = 'job:1'; CREATE TABLE staging (n int); INSERT INTO done VALUES (1)"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    run(db, "CREATE TABLE done (n int)", WRITE)
    if not CONTROL:
        run(db, "DROP TABLE staging")
    error, count = ask(db, WRITE), ask(db, "SELECT count(*) FROM done")
verdict((error or count != "1") and f"{count} rows, and the repeat gets {error}", "it counts once")
