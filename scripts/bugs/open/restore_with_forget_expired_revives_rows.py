"""Promise: a restored cluster's tables answer as the backup's epoch did, and a longer retention brings no expired row back.

Trigger: while a suspended view holds a stream, a view is created, a row expires, and the retention is made longer.
The backup is restored with `--forget-expired` into a cluster with another number of partitions.
Right: the table has the same rows in both clusters.
Control: without `--forget-expired`.
"""

import sys
import time

from _keep import CONTROL, ask, run, tool, verdict

import lab

ROWS = "SELECT kw FROM readings ORDER BY 1"
with (
    lab.Cluster(sys.argv[1], nodes=1, init=("--partitions", "2")) as old,
    lab.Cluster(sys.argv[1], nodes=1, init=("--partitions", "3")) as new,
):
    run(
        db := old.connect(),
        "CREATE TABLE readings (ts timestamptz, kw int) WITH (time_column = 'ts', retention = '1 hour')",
        "CREATE MATERIALIZED VIEW paused AS SELECT kw, count(*) FROM readings GROUP BY kw",
        "ALTER MATERIALIZED VIEW paused SUSPEND",
        "INSERT INTO readings VALUES (now() - interval '3598 seconds', 100), (now(), 1)",
    )
    time.sleep(4)
    run(
        db,
        "CREATE MATERIALIZED VIEW total AS SELECT sum(kw) FROM readings",
        "INSERT INTO readings VALUES (now() - interval '3598 seconds', 200)",
    )
    time.sleep(4)
    run(
        db,
        "ALTER TABLE readings SET (retention = '1 year')",
        "INSERT INTO readings VALUES (now() - interval '1 day', 2)",
    )
    right = ask(db, ROWS)
    tool(old, "backup", old.folder / "backup")
    tool(new, "restore", old.folder / "backup", *["--forget-expired"] * (not CONTROL))
    got = ask(new.connect(), ROWS)

verdict(
    got != right and f"the table had {right}, and the restored one has {got}", f"both have {got}"
)
