"""Promise: a stream or view hides the rows that are older than its retention by the epoch's `now()`.

Trigger: the whole cluster is down for 75 s. Its clocks are right throughout. A row expires meanwhile.
Right: afterwards neither the stream nor a view with a retention shows it.
The stream does, for a day. journal/hidden-rows.md says why every other choice is worse.
Control: it is down for 30 s.

Known issue (Wrong answers): After an outage, [tables serve expired rows] for a day.
"""

import sys
import time

from _keep import CONTROL, ask, run, verdict

import lab

with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    run(
        cluster.connect(),
        "CREATE TABLE readings (ts timestamptz, kw int) WITH (time_column = 'ts', retention = '1 hour')",
        "CREATE MATERIALIZED VIEW last_hour WITH (time_column = 'ts', retention = '1 hour') AS SELECT ts, sum(kw) AS kw FROM readings GROUP BY ts",
        "INSERT INTO readings VALUES (now() - interval '3580 seconds', 100), (now(), 1)",
        "FLUSH",
    )
    cluster.kill(1)
    time.sleep(30 if CONTROL else 75)
    cluster.start(1)
    cluster.wait_whole()
    run(db := cluster.connect(), "FLUSH")
    got = ask(db, "SELECT (SELECT sum(kw) FROM readings), (SELECT sum(kw) FROM last_hour)")
    age = ask(db, "SELECT now() - min(ts) FROM readings")

verdict(
    got != "1|1"
    and f"the stream and the view sum to {got}, not 1|1; the oldest row's age is {age}",
    "the row is hidden",
)
