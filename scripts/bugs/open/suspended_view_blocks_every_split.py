"""A suspended view of 0.3.0 can keep the partitions from being split.

Trigger: the view leaves out the key of the table that it reads, so its rows wait without that. The
operator doubles `partitions`. A few new views do the same while they are behind.
Right: the split of one row ends within a minute.
Control: the view is created after the upgrade.

Known issue (Stalls and full disks): A split [waits for some suspended views of 0.3.0], for a few
that are behind or suspended within one row, and for suspended readers whose source was replaced.
"""

from _change import old_binary
from _keep import CONTROL, ask, run, verdict
from _upgrade import finish_upgrade

from lab import Cluster

VIEW = "CREATE MATERIALIZED VIEW mine AS SELECT kw FROM meters"

with Cluster(old_binary("BINARY_0_3"), init=("--partitions", "2")) as cluster:
    with cluster.connect() as db:
        run(db, "CREATE TABLE meters (id int PRIMARY KEY, kw int)", *[VIEW] * (not CONTROL))
    finish_upgrade(cluster)
    with cluster.connect() as db:
        run(db, *[VIEW] * CONTROL, "ALTER MATERIALIZED VIEW mine SUSPEND")
        run(db, "INSERT INTO meters VALUES (1, 1)", "FLUSH")
        said = ask(db, "ALTER SYSTEM SET partitions = 4")

verdict(said and f"the split of one row does not end: {said}", "the split has ended")
