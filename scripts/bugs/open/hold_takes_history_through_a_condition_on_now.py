"""A hold makes a reader lose history, if a condition on now() is in a view beneath the held one.

Trigger: a view keeps 3 s by `ts`, and reads one with `ts > now() - interval '6 seconds'`. One of its
readers is suspended for 9 s, so its clock stands while the condition drops the row. A leap of the
clocks does the same. So does a condition whose rows do not tell the view's time, such as one under
`max(ts)` or on the other side of a join, and a value that is computed from `now()`.
Right: the other reader keeps the row, as it does without the hold.
Control: no reader is suspended.

Known issue (Lost data): A hold or a leap of the clocks [makes a reader lose history] if the held
view's `now()` is in a view beneath, in a value such as `now() - ts`, or in a condition whose rows
do not tell the view's time.
"""

import sys
import time

from _keep import CONTROL, ask, run, verdict

import lab

with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    run(
        db := cluster.connect(),
        "CREATE TABLE t (ts timestamptz, n int)",
        "CREATE MATERIALIZED VIEW fresh AS SELECT * FROM t WHERE ts > now() - interval '6 seconds'",
        "CREATE MATERIALIZED VIEW recent WITH (time_column = 'ts', retention = '3 seconds') AS"
        " TABLE fresh",
        "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM recent",
        "CREATE MATERIALIZED VIEW other AS SELECT n FROM recent",
        *["ALTER MATERIALIZED VIEW other SUSPEND"] * (not CONTROL),
        "INSERT INTO t VALUES (now(), 1)",
    )
    time.sleep(9)
    run(db, "ALTER MATERIALIZED VIEW other RESUME", "FLUSH")
    got = ask(db, "TABLE total")

verdict(got != "1" and f"the reader counts {got} rows, not 1", "the reader has kept the row")
