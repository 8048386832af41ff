"""A refill gives a view of 0.2.0 that has a window function another meaning, and so other rows.

Promise: an upgraded view keeps its meaning.
Trigger: the view calls a table `asof`, just before JOIN. After the upgrade its stream is truncated,
and gets the same rows again.
Right: the view has its three rows, as before.
Control: the alias is `cutoff`.
Needs BINARY_0_2.
"""

import os

from _keep import CONTROL, ask, run, verdict
from _upgrade import finish_upgrade

from lab import Cluster

FILL = "INSERT INTO usage VALUES ('2026-01-01', 100), ('2026-01-02', 10), ('2026-01-03', 1)"
QUERY = f"""SELECT sum(kwh) OVER (ORDER BY used)
            FROM closings {"cutoff" if CONTROL else "asof"} JOIN usage ON used <= closed"""
with Cluster(os.environ["BINARY_0_2"], nodes=1) as cluster:
    run(
        db := cluster.connect(),
        "CREATE TABLE closings (closed date PRIMARY KEY)",
        "CREATE TABLE usage (used date, kwh int)",
        "INSERT INTO closings VALUES ('2026-01-31')",
        FILL,
        f"CREATE MATERIALIZED VIEW billed AS {QUERY}",
    )
    before = ask(db, "SELECT * FROM billed ORDER BY 1")
    assert before == "100, 110, 111", before
    finish_upgrade(cluster)
    run(db := cluster.connect(), "TRUNCATE usage", FILL, "FLUSH")
    found = ask(db, "TABLE billed ORDER BY 1")
verdict(found != before and f"expected {before}, got {found}", "the view has kept its meaning")
