"""Promise: a query is complete and correct or an error, and a source that starts at the offsets in `system.sources` goes on from there.

Trigger: three nodes of six are frozen for a moment while `system.sources` is read. The source is then created again at those offsets.
Right: each record is saved once, or that query gives an error or no offsets.
Control: no node is frozen.
"""

import sys

from _kafka import Kafka, caught_up
from _keep import CONTROL, ask, run, verdict

import lab

with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=6, memory="256MiB") as cluster:
    nodes = sorted(cluster.nodes, key=cluster.node_id)
    db, frozen = cluster.connect(nodes[0]), [] if CONTROL else nodes[3:]
    kafka.topic("in", 24)
    for partition in range(24):
        kafka.send("in", [{"id": partition}], partition=partition)
    run(db, "CREATE TABLE t (id int)", "CREATE SOURCE s INTO t FROM " + kafka.options("in"))
    assert caught_up(db, "s")
    for n in frozen:
        cluster.pause(n)
    print(offsets := ask(db, "SELECT offsets FROM system.sources"))
    for n in frozen:
        cluster.resume(n)
    if offsets.startswith(("ERROR", "NULL")):
        verdict(None, "no offsets were given")
    cluster.wait_whole()
    run(db, "DROP SOURCE s", "CREATE SOURCE s INTO t FROM " + kafka.options("in", start=offsets))
    assert caught_up(db, "s")
    got = ask(db, "SELECT count(*) FROM t")

verdict(
    got != "24"
    and f"{offsets.count(':0')} partitions that were read are listed at 0, so 24 records gave {got} rows",
    "each record is there once",
)
