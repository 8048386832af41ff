"""Promise: expired rows are hidden, and a failing view holds no other back.

Trigger: an analyst with only SELECT has two views, which fail on a zero. One reads another role's stream,
and one that role's view with a retention of an hour. A row then passes that hour.
Right: the owner's queries of the stream and of the view no longer count it. docs/retention.md admits that they do.
Control: no zero, so the analyst's views do not fail.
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
        "CREATE MATERIALIZED VIEW last_hour WITH (time_column = 'ts', retention = '1 hour') AS SELECT ts, sum(kw) AS kw FROM readings GROUP BY ts",
        "CREATE ROLE ann LOGIN PASSWORD 'a long password'",
        "GRANT SELECT ON readings, last_hour TO ann",
        "GRANT CREATE ON SCHEMA public TO ann",
    )
    run(
        cluster.connect(user="ann", password="a long password"),
        "CREATE MATERIALIZED VIEW mine AS SELECT sum(100 / kw) FROM readings",
        "CREATE MATERIALIZED VIEW mine_too AS SELECT sum(100 / kw) FROM last_hour",
    )
    new = 1 if CONTROL else 0
    run(db, f"INSERT INTO readings VALUES (now() - interval '3596 seconds', 100), (now(), {new})")
    time.sleep(20)
    got = ask(db, "SELECT (SELECT sum(kw) FROM readings), (SELECT sum(kw) FROM last_hour)")

right = f"{new}|{new}"
verdict(
    got != right and f"16 s after a row expired, the stream and the view sum to {got}, not {right}",
    "the row is hidden",
)
