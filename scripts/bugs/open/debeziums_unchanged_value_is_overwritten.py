"""An unchanged long value is overwritten, if Debezium does not send its default placeholder.

Promise: a table that is fed by change events has its origin's rows.
Trigger: the origin updates another column. For a long text, Debezium 3.2.0 then sends its
`unavailable.value.placeholder`, which is not the default here. That looks just like a true update.
Right: the value stays, or the source fails.
Control: the events have the values, as under REPLICA IDENTITY FULL.
"""

import sys

from _kafka import Kafka, caught_up, status
from _keep import CONTROL, ask, run, verdict

from lab import Cluster

events = []
for key, unsent in enumerate([{"note": "(unchanged)"}]):
    old = {"id": key, "version": 1, "curve": [n / 7 for n in range(2000)], "note": "x" * 9000}
    new = old | {"version": 2}
    update = {"before": old, "after": new} if CONTROL else {"before": None, "after": new | unsent}
    events += [({"id": key}, it) for it in ({"op": "c", "after": old}, {"op": "u"} | update)]
with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    kafka.topic("in")
    kafka.send("in", events)
    run(db, "CREATE TABLE t (id int PRIMARY KEY, version int, curve float8[], note text)")
    run(db, "CREATE SOURCE s INTO t FROM " + kafka.options("in", envelope="debezium"))
    assert caught_up(db, "s") or status(db, "s")[0] == "failed"
    found = ask(db, "SELECT DISTINCT cardinality(curve), length(note) FROM t")
    state = status(db, "s")[0]
verdict(
    found != "2000|9000" and state != "failed" and f"expected the lengths 2000|9000, got {found}",
    "the values stay, or the source has failed",
)
