"""After an outage, a new view starts with rows that the view which it reads hides.

Trigger: a view's row expires while the whole cluster is down for 75 s. A reader is then created.
Right: the new reader equals its query. It has the row as history, as if it were older than the outage.
Cause: a view hides its rows by now(), and a new reader takes them by the trusted time.
Control: it is down for 30 s.

Known issue (Wrong answers): After an outage, a new view [counts rows that its source view hides].
"""

import sys
import time

from _keep import CONTROL, ask, run, verdict

import lab

with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    run(
        cluster.connect(),
        "CREATE TABLE t (ts timestamptz)",
        "CREATE MATERIALIZED VIEW recent WITH (time_column = 'ts', retention = '25 s') AS TABLE t",
        "INSERT INTO t VALUES (now())",
        "FLUSH",
    )
    cluster.kill(1)
    time.sleep(30 if CONTROL else 75)
    cluster.start(1)
    cluster.wait_whole()
    run(db := cluster.connect(), "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM recent")
    got = ask(db, "SELECT (TABLE total), count(*) FROM recent")

verdict(got != "0|0" and f"the view and its query count {got}", "both count no row")
