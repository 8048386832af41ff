"""Promise: a running view equals its query at the same epoch.

Trigger: one view is suspended, so the stream holds an expired row, hidden. A second view is created.
Then a third fails on a new row, and the stream shows the old row again.
Right: one statement gets the same sum from the new view and from its query, or the CREATE is refused.
docs/retention.md admits that the view "goes without them for good".
Control: the view is created before the row expires.
"""

import sys
import time

from _keep import CONTROL, ask, run, verdict

import lab

NEW = "CREATE MATERIALIZED VIEW total AS SELECT sum(kw) FROM readings"
with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    db = cluster.connect()
    run(
        db,
        "CREATE TABLE readings (ts timestamptz, kw int) WITH (time_column = 'ts', retention = '1 hour')",
        "CREATE MATERIALIZED VIEW ratio AS SELECT sum(100 / kw) FROM readings",
        "CREATE MATERIALIZED VIEW paused AS SELECT kw, count(*) FROM readings GROUP BY kw",
        "ALTER MATERIALIZED VIEW paused SUSPEND",
        *[NEW] * CONTROL,
        "INSERT INTO readings VALUES (now() - interval '3598 seconds', 100), (now(), 1)",
    )
    time.sleep(4)
    if not CONTROL and ask(db, NEW).startswith("ERROR 55000"):
        verdict(None, "the view was refused")
    run(db, "INSERT INTO readings VALUES (now(), 0)", "FLUSH")
    time.sleep(2)
    view, query = db.execute(
        "SELECT (SELECT * FROM total), (SELECT sum(kw) FROM readings)"
    ).fetchone()

verdict(
    view != query and f"in one statement the view has {view}, and its query {query}",
    f"both are {view}",
)
