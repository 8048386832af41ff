"""A new view starts with the held rows of a view or keyed table, which its query does not see.

Trigger: a view's row expires while one of its readers is suspended. Another reader is then created.
Right: the new reader equals its query. It has the row as history, as if it were older than the hold.
Control: no reader is suspended.
"""

import sys
import time

from _keep import CONTROL, ask, run, verdict

import lab

with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    run(
        db := cluster.connect(),
        "CREATE TABLE t (ts timestamptz)",
        "CREATE MATERIALIZED VIEW recent WITH (time_column = 'ts', retention = '2 s') AS TABLE t",
        "CREATE MATERIALIZED VIEW other AS TABLE recent",
        *["ALTER MATERIALIZED VIEW other SUSPEND"] * (not CONTROL),
        "INSERT INTO t VALUES (now())",
    )
    time.sleep(6)
    run(db, "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM recent")
    got = ask(db, "SELECT (TABLE total), count(*) FROM recent")

verdict(got != "0|0" and f"the view and its query count {got}", "both count no row")
