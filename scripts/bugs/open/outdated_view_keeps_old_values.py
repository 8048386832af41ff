"""A view of 0.1.0 that has history and a maximum gives new rows that release's values.

Promise: a view equals its query.
Trigger: the view has the greatest of the readings whose `real` is IN (229.9, 230.1), which 0.1.0
matched wrongly. It is fenced at the upgrade, and accepted. A reading of 229.9 then arrives.
Right: the view has it, as its query does.
Control: no row has expired, so the view is filled again.
Needs BINARY_0_1.

Known issue (Upgrades): A view with history from 0.2.0 or earlier, whose query now has other values,
[is fenced unless it only counts or sums]. Once accepted, it goes on giving the old values.
"""

import os

from _keep import CONTROL, ask, run, until, verdict
from _upgrade import finish_upgrade

from lab import Cluster

QUERY = "SELECT max(n) FROM readings WHERE volts IN (229.9, 230.1)"
with Cluster(os.environ["BINARY_0_1"], nodes=1) as cluster:
    run(
        cluster.connect(),
        "CREATE TABLE readings (ts timestamptz, volts real, n int)"
        " WITH (time_column = 'ts', retention = '7 days')",
        f"CREATE MATERIALIZED VIEW peak AS {QUERY}",
        f"INSERT INTO readings VALUES (now() - interval '{1 if CONTROL else 30} days', 229.9, 1)",
        "FLUSH",
    )
    finish_upgrade(cluster)
    db = cluster.connect()
    if CONTROL:
        until(lambda: not ask(db, "TABLE system.fences"))
    else:
        print(ask(db, "ALTER MATERIALIZED VIEW peak ACCEPT"))
    run(db, "INSERT INTO readings VALUES (now(), 229.9, 2)", "FLUSH")
    view, query = ask(db, "TABLE peak"), ask(db, QUERY)
verdict(view != query and f"the query gives {query}, and the view {view}", "it equals its query")
