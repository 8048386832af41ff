"""Promise: nothing expires during a hold, and no row expires while it is within its retention.

Trigger: a view fails, so its stream is held. A row passes the retention of an hour, and is still shown.
The owner makes the retention a year, and sees the row. Then the bad row is deleted, which ends the hold.
Right: a row that the stream showed under the year's retention stays.
Control: the retention is made longer before the row is an hour old.
"""

import sys
import time

from _keep import CONTROL, ask, run, verdict

import lab

with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    db = cluster.connect()
    run(
        db,
        "CREATE TABLE readings (ts timestamptz, kw int) WITH (time_column = 'ts', retention = '1 hour')",
        "CREATE MATERIALIZED VIEW ratio AS SELECT sum(100 / kw) FROM readings",
        f"INSERT INTO readings VALUES (now() - interval '{3000 if CONTROL else 3597} seconds', 100), (now(), 1), (now(), 0)",
    )
    time.sleep(6)
    print(ask(db, "ALTER TABLE readings SET (retention = '1 year')"))
    before = ask(db, "SELECT sum(kw) FROM readings")
    run(db, "DELETE FROM readings WHERE kw = 0")
    time.sleep(3)
    after = ask(db, "SELECT sum(kw) FROM readings")
    is_longer = "hour" not in ask(db, "SHOW CREATE TABLE readings")

verdict(
    is_longer
    and before != after
    and f"under a year's retention the sum fell from {before} to {after} as a zero was deleted",
    f"the sum is {after}",
)
