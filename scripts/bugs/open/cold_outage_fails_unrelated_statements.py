"""While the cold store is away, CREATE MATERIALIZED VIEW and TRUNCATE fail on tables that have no cold row.

Promise: writes and views go on; only a statement that needs an object fails.
Trigger: the newest cohort has a view of a cold stream of under 250,000 rows, and the S3 server is killed.
One missing object does the same, until it is put back.
Right: both statements succeed, as neither names the cold stream.
Control: the cold stream has no view.
"""

import sys
import time

import _s3
from _keep import CONTROL, ask, run, until, verdict

from lab import Cluster

wrong = []
with _s3.store() as server, Cluster(sys.argv[1]) as cluster:
    db = cluster.connect()
    run(
        db,
        "ALTER SYSTEM SET cold_store = 's3://lab/cold'",
        "CREATE TABLE archive (kw int) WITH (cold_after = '1 second')",
        "CREATE TABLE hot (n int)",
        "CREATE MATERIALIZED VIEW hot_count AS SELECT count(*) FROM hot",
        *["CREATE MATERIALIZED VIEW archive_sum AS SELECT sum(kw) FROM archive"] * (not CONTROL),
        "INSERT INTO archive SELECT generate_series(1, 1000)",
        "INSERT INTO hot VALUES (1), (2)",
    )
    until(lambda: ask(db, "SELECT sum(row_count) FROM system.cold_objects") == "1000")
    time.sleep(2)
    server.kill()
    run(db, "SET statement_timeout = '60s'")
    for statement in ["CREATE MATERIALIZED VIEW hot_sum AS SELECT sum(n) FROM hot", "TRUNCATE hot"]:
        began, said = time.monotonic(), ask(db, statement)
        print(f"{statement} took {time.monotonic() - began:.1f} s: {said[:300]}")
        if said:
            wrong.append(
                f"{statement.split(' AS')[0]} gave {said[6:11]} after {time.monotonic() - began:.0f} s"
            )
verdict(wrong and "expected both to succeed; " + ", ".join(wrong), "both went on without the store")
