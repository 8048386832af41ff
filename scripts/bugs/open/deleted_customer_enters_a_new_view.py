"""During a hold, a customer's rows enter a view that is created after they were deleted.

Trigger: a keyed table's row expires while a view is suspended. `DELETE ... WHERE meter = 17` is
confirmed, and the table shows no such row. Then a view is created, and the hold ends.
Right: the new view has nothing of that meter. It has the held row, for good.
Cause: DELETE does not see a keyed table's held rows (node/src/sight.rs), but a backfill does.
Control: no view is suspended.
"""

import sys
import time

from _keep import CONTROL, ask, run, verdict

import lab

with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    run(
        db := cluster.connect(),
        "CREATE TABLE reads (meter int, ts timestamptz, kwh int, PRIMARY KEY (meter, ts))"
        " WITH (time_column = 'ts', retention = '3 seconds')",
        "CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM reads",
        *["ALTER MATERIALIZED VIEW other SUSPEND"] * (not CONTROL),
        "INSERT INTO reads VALUES (17, now(), 100)",
    )
    time.sleep(6)
    run(
        db,
        "INSERT INTO reads VALUES (17, now(), 1)",
        "DELETE FROM reads WHERE meter = 17",
        "CREATE MATERIALIZED VIEW bills AS SELECT meter, sum(kwh) FROM reads GROUP BY meter",
        "ALTER MATERIALIZED VIEW other RESUME",
    )
    time.sleep(3)
    got = ask(db, "TABLE bills")
    print("erasing from the view:", ask(db, "DELETE FROM bills WHERE meter = 17"))

verdict(got and f"the new view has {got}", "the new view is empty")
