"""A view with a retention and a reader, which fails at the upgrade, cannot be replaced.

Promise: a view can be replaced if that loses no history.
Trigger: under 0.2.0 the view fails on a zero divisor. Nothing has expired. After the upgrade it is
replaced with a query that guards the division.
Right: that succeeds, and the reader has both rows.
Control: the zero arrives after the upgrade.
Needs BINARY_0_2.

Known issue (Upgrades): A view that has a retention, is read by other views, and is failing at an
upgrade from 0.2.0 or earlier [is not rebuilt]. Replacing it gets `55000`, though nothing may have
expired. Correct the row first. Or say `forget_expired`, which loses nothing if nothing has expired.
"""

import os

from _keep import CONTROL, ask, run, verdict
from _upgrade import finish_upgrade

from lab import Cluster

VIEW = """MATERIALIZED VIEW shares WITH (time_column = 'ts', retention = '7 days')
          AS SELECT ts, 100 / {} AS share FROM readings"""
ZERO = ["INSERT INTO readings VALUES (now(), 0)", "FLUSH"]
with Cluster(os.environ["BINARY_0_2"], nodes=1) as cluster:
    run(
        cluster.connect(),
        "CREATE TABLE readings (ts timestamptz, n int)",
        "CREATE " + VIEW.format("n"),
        "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM shares",
        "INSERT INTO readings VALUES (now(), 2)",
        *([] if CONTROL else ZERO),
    )
    finish_upgrade(cluster)
    run(db := cluster.connect(), *(ZERO if CONTROL else []))
    assert "22012" in (failure := ask(db, "TABLE shares")), failure
    found = ask(db, "CREATE OR REPLACE " + VIEW.format("nullif(n, 0)")) or ask(db, "TABLE total")
verdict(found != "2" and f"expected 2 from the reader, got {found}", "the view is replaced")
