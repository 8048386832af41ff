"""Views that 0.3.0 made take a node past --memory with copies of one long text.

Promise: a node stays within --memory, however many views keep a long text.
Trigger: 100 such views keep the text of a view with a retention. After the upgrade, one row of 1 MB
arrives. The stream has an expired row, so the views are not filled again.
Right: the row waits, or the views are suspended.
Control: the same views are created after the upgrade.
Needs BINARY_0_3.

Known issue (Memory): Views that an earlier release made [can take a node past `--memory`] if many
keep a long text from a join or a view with a retention, until they are merged or filled again.
"""

import os

from _cap import mib
from _change import until
from _keep import CONTROL, run, verdict
from _upgrade import finish_upgrade

from lab import Cluster

CAP_MIB, KEEP = 256, "WITH (time_column = 'ts', retention = '7 days')"
VIEWS = [
    f"CREATE MATERIALIZED VIEW recent {KEEP} AS SELECT * FROM reports",
    "BEGIN",
    *(f"CREATE MATERIALIZED VIEW v{n} AS SELECT max(body || {n}) FROM recent" for n in range(100)),
    "COMMIT",
]
with Cluster(os.environ["BINARY_0_3"], nodes=1, memory=f"{CAP_MIB}MiB") as cluster:
    run(db := cluster.connect(), f"CREATE TABLE reports (ts timestamptz, body text) {KEEP}")
    run(db, *([] if CONTROL else VIEWS), "INSERT INTO reports VALUES ('2001-01-01', '')", "FLUSH")
    finish_upgrade(cluster)
    run(db := cluster.connect(), *(VIEWS if CONTROL else []))
    before = mib(cluster, 1)
    assert before < CAP_MIB, before
    run(db, "INSERT INTO reports VALUES (now(), repeat('x', 1000000))")
    until(lambda: mib(cluster, 1) > CAP_MIB, 10)
    told = f"the peak went from {before} to {(peak := mib(cluster, 1))} MiB"
verdict(peak > CAP_MIB and f"{told}, with a cap of {CAP_MIB}", told)
