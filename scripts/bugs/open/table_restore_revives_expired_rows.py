"""`restore --table` shows rows that had expired in the backup's epoch.

Promise: it answers as that epoch did; a longer retention brings no expired row back.
Trigger: a row expires while a suspended view holds its stream, and the retention is then made longer.
Right: the restored table has the one row that the original shows.
Control: the view is not suspended.
"""

import sys
import time

from _keep import CONTROL, ask, run, tool, verdict

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster:
    db, place = cluster.connect(), cluster.folder / "place"
    run(
        db,
        "CREATE TABLE readings (ts timestamptz, id int) WITH (time_column = 'ts', retention = '3 seconds')",
        "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM readings",
        "INSERT INTO readings VALUES (now(), 1), (now() + interval '1 day', 2)",
        *["ALTER MATERIALIZED VIEW total SUSPEND"] * (not CONTROL),
    )
    time.sleep(6)
    run(db, "ALTER TABLE readings SET (retention = '1 year')")
    tool(cluster, "backup", place)
    tool(cluster, "restore", place, "--table", "readings", "--as", "copy")
    expected, got = (ask(db, f"SELECT id FROM {it} ORDER BY 1") for it in ("readings", "copy"))
verdict(got != expected and f"expected the ids {expected}, got {got}", f"both have the id {got}")
