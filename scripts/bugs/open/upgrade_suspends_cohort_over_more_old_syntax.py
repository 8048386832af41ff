"""A rare spelling in one view of 0.1.0 suspends the views that share work with it at the upgrade.

Promise: stored data opens whole in every later release.
Trigger: one of two views of a stream says `substr(site FROM 1 FOR 1)`.
Right: both count a new row after the upgrade.
Control: it says `substr(site, 1, 1)`.
Needs BINARY_0_1.

Known issue (Upgrades): A 0.1.0 view with [one of a few rare spellings], such as `substr(s FROM 1)`
or `interval ('2 days')`, is suspended at the upgrade (`53400`). So are the views that share work
with it. Before the upgrade, drop those views and create them again without it. Afterwards, replace
them `WITH (forget_expired)`. Either way they lose what expired rows gave them.
"""

import os
import sys

from _change import restart_all, until
from _keep import CONTROL, ask, run, verdict

from lab import Cluster

INITIAL = "substr(site, 1, 1)" if CONTROL else "substr(site FROM 1 FOR 1)"
READ, RIGHT = "SELECT total.n, initials.n FROM total, initials", "2|2"
with Cluster(os.environ["BINARY_0_1"], nodes=1) as cluster:
    run(
        cluster.connect(),
        "CREATE TABLE readings (site text)",
        "CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM readings",
        f"CREATE MATERIALIZED VIEW initials AS SELECT {INITIAL} AS initial, count(*) AS n"
        " FROM readings GROUP BY 1",
        "INSERT INTO readings VALUES ('north')",
        "FLUSH",
    )
    restart_all(cluster, sys.argv[1])
    run(db := cluster.connect(), "INSERT INTO readings VALUES ('north')", "FLUSH")
    until(lambda: ask(db, READ) == RIGHT, 10)
    found, states = ask(db, READ), ask(db, "SELECT name, state FROM system.views ORDER BY 1")
verdict(found != RIGHT and f"the views are {states}, and give {found}", "both views run")
