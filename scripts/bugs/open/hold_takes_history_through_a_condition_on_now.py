"""A hold makes a reader lose history, if a condition on now() is not on the held view's time.

Trigger: a view keeps 3 s by `ts`, and has `sent > now() - interval '6 seconds'`. One of its readers
is suspended for 9 s, so the view's clock stands while the condition drops the row. A leap of the
clocks does the same, and so does a condition in a view beneath, or under a window function or top-N.
Right: the other reader keeps the row, as it does without the hold.
Control: no reader is suspended.
"""

import sys
import time

from _keep import CONTROL, ask, run, verdict

import lab

with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    run(
        db := cluster.connect(),
        "CREATE TABLE t (ts timestamptz, n int, sent timestamptz DEFAULT now())",
        "CREATE MATERIALIZED VIEW recent WITH (time_column = 'ts', retention = '3 seconds') AS"
        " SELECT ts, n FROM t WHERE sent > now() - interval '6 seconds'",
        "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM recent",
        "CREATE MATERIALIZED VIEW other AS SELECT n FROM recent",
        *["ALTER MATERIALIZED VIEW other SUSPEND"] * (not CONTROL),
        "INSERT INTO t VALUES (now(), 1)",
    )
    time.sleep(9)
    run(db, "ALTER MATERIALIZED VIEW other RESUME", "FLUSH")
    got = ask(db, "TABLE total")

verdict(got != "1" and f"the reader counts {got} rows, not 1", "the reader has kept the row")
