"""A hold silently takes a reader's history, if 0.4.0 let it read a view over a condition on now().

Trigger: a view keeps 3 s by `ts`, and reads one with `ts > now() - interval '6 seconds'`. After the
upgrade one of its readers is suspended for 9 s, so its clock stands while the condition drops the row.
Right: the other reader keeps the row, or is fenced.
Control: no reader is suspended. The other must then keep the row, with no fence.
"""

import time

from _change import old_binary
from _keep import CONTROL, ask, run, verdict
from _upgrade import finish_upgrade

import lab

with lab.Cluster(old_binary("BINARY_0_4"), nodes=1) as cluster:
    run(
        cluster.connect(),
        "CREATE TABLE t (ts timestamptz, n int)",
        "CREATE MATERIALIZED VIEW fresh AS SELECT * FROM t WHERE ts > now() - interval '6 seconds'",
        "CREATE MATERIALIZED VIEW recent WITH (time_column = 'ts', retention = '3 seconds') AS"
        " TABLE fresh",
        "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM recent",
        "CREATE MATERIALIZED VIEW other AS SELECT n FROM recent",
    )
    finish_upgrade(cluster)
    run(
        db := cluster.connect(),
        *["ALTER MATERIALIZED VIEW other SUSPEND"] * (not CONTROL),
        "INSERT INTO t VALUES (now(), 1)",
    )
    time.sleep(9)
    run(db, "ALTER MATERIALIZED VIEW other RESUME", "FLUSH")
    got, fence = (
        ask(db, "TABLE total"),
        ask(db, "SELECT reason FROM system.fences WHERE name = 'total'"),
    )

is_fenced = "55000" in got and "now()" in fence and not CONTROL
verdict(got != "1" and not is_fenced and f"the reader gives {got}, not 1", f"it gives {got}")
