"""With one node's disk full, queries of cold rows fail with 53100, though two sound replicas have room.

Promise: all statements work on cold rows as before; 53100 only while no majority has room.
Trigger: another program fills the disk of one node of three. The query is a plain sum, which spills nothing.
Right: every node gives the sum.
Control: the stream has no `cold_after`.
"""

import sys
import time

from _keep import CONTROL, ask, run, until, verdict

from lab import Cluster

with Cluster(sys.argv[1], disk="600M") as cluster:
    db = cluster.connect()
    run(
        db,
        f"ALTER SYSTEM SET cold_store = 'file://{cluster.folder}/cold'",
        "CREATE TABLE readings (kw int)" + " WITH (cold_after = '1 second')" * (not CONTROL),
    )
    for n in range(24):
        with cluster.connect(1 + n % 3) as writer:
            run(writer, "INSERT INTO readings SELECT generate_series(1, 100000)", "FLUSH")
    until(lambda: CONTROL or ask(db, "SELECT sum(row_count) FROM system.cold_objects") == "2400000")
    with cluster.full_disks(2):
        time.sleep(6)
        got = {n: ask(cluster.connect(n), "SELECT sum(kw) FROM readings") for n in cluster.nodes}
expected = str(24 * sum(range(100_001)))
verdict(
    set(got.values()) != {expected} and f"expected {expected} from each node, got {got}",
    "every node gave the sum",
)
