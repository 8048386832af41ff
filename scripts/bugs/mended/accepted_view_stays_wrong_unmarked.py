"""A view that the upgrade from 0.3.0 has fenced goes on dropping new rows after ACCEPT, and nothing marks it.

Promise: a view equals its query. Only "one that an upgrade marks as `outdated` computes what its earlier release did".
Trigger: step 3 of the changelog, on a view with history: it is accepted, to keep that history.
Right: rows that arrive afterwards are counted as its query counts them, or the view is `outdated`.
Control: the view has no history, so it is backfilled again.
Needs BINARY_0_3.
"""

import os

from _keep import CONTROL, ask, run, until, verdict
from _upgrade import finish_upgrade

from lab import Cluster

QUERY = """SELECT band, count(*) FROM readings JOIN bands
           ON (lo IS NULL OR lo <= kw) AND (hi IS NULL OR kw < hi) GROUP BY band"""

with Cluster(os.environ["BINARY_0_3"], nodes=1) as cluster:
    run(
        cluster.connect(),
        "CREATE TABLE readings (ts timestamptz, kw int) WITH (time_column = 'ts', retention = '7 days')",
        "CREATE TABLE bands (band text PRIMARY KEY, lo int, hi int)",
        "INSERT INTO bands VALUES ('any', NULL, NULL), ('low', NULL, 10), ('high', 10, NULL)",
        f"CREATE MATERIALIZED VIEW by_band AS {QUERY}",
        f"INSERT INTO readings VALUES (now() - interval '{1 if CONTROL else 30} days', 5)",
        "FLUSH",
    )
    finish_upgrade(cluster)
    db = cluster.connect()
    if CONTROL:
        until(lambda: not ask(db, "TABLE system.fences"))
    else:
        until(lambda: ask(db, "SELECT name FROM system.fences") == "by_band")
        run(db, "ALTER MATERIALIZED VIEW by_band ACCEPT")

    def counts():
        return [
            sum(n for band, n in db.execute(it) if band == "any") for it in ("TABLE by_band", QUERY)
        ]

    before = counts()
    run(db, "INSERT INTO readings SELECT now(), nullif(g % 2, 0) FROM generate_series(1, 100) g")
    view, query = (now - was for now, was in zip(counts(), before, strict=True))
    state, outdated = db.execute("SELECT state, outdated FROM system.views").fetchone()
verdict(
    view != query
    and not outdated
    and f"new rows add {query} to the query and {view} to the view, which is {state} and not outdated",
    "the view follows its query, or is marked",
)
