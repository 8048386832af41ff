"""Until an upgrade is finished, a source rejects sound change events, and its table stays stale.

Promise: each event is applied, or the source stops just before it. An update with Debezium's
placeholder keeps the row's long value (docs/kafka.md).
Trigger: every node runs this release, but the upgrade from 0.4.0 is not finished.
Right: once it is finished, the row has the update.
Control: the upgrade is finished before the update is sent.
Needs BINARY_0_4.
"""

import os
import sys

from _change import restart_all
from _kafka import Kafka, caught_up, status
from _keep import CONTROL, ask, run, verdict
from _upgrade import finish_upgrade

from lab import Cluster

MARK = "__debezium_unavailable_value"
with Kafka() as kafka, Cluster(os.environ["BINARY_0_4"], nodes=1) as cluster:
    kafka.topic("in")
    kafka.send("in", [{"op": "c", "after": {"id": 1, "kw": 1, "note": "long"}}])
    run(
        db := cluster.connect(),
        "ALTER SYSTEM SET finish_upgrade_after = '3 days'",
        "CREATE TABLE t (id int PRIMARY KEY, kw int, note text)",
        "CREATE SOURCE s INTO t FROM " + kafka.options("in", envelope="debezium"),
    )
    assert caught_up(db, "s")
    finish_upgrade(cluster) if CONTROL else restart_all(cluster, sys.argv[1])
    kafka.send("in", [{"op": "u", "after": {"id": 1, "kw": 2, "note": MARK}}])
    caught_up(cluster.connect(), "s", 15)
    finish_upgrade(cluster)
    caught_up(db := cluster.connect(), "s", 90)
    found, state = ask(db, "TABLE t"), status(db, "s")[0]
is_right = found == "1|2|long"
verdict(not is_right and f"expected 1|2|long, got {found}, and the source is {state}", found)
