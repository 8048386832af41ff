"""Promise: a batch may hold 64 MiB, and a record that cannot be read stops nothing.

Trigger: one record has a text of 25 MB, for a stream on a node of 512 MiB. Compressed, it is within a broker's default limit.
Right: it is saved or rejected, and the next record is saved.
Control: the text has 40 MB, and is rejected.
"""

import sys

from _kafka import Kafka, caught_up, status, verdict

import lab

with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1, memory="512MiB") as cluster:
    kafka.topic("in")
    text = "x" * (40 if "--control" in sys.argv else 25) * 10**6
    kafka.send(
        "in",
        [{"id": 1, "text": text}, {"id": 2}],
        {"compression.type": "zstd", "message.max.bytes": 10**8},
    )
    db = cluster.connect()
    db.execute("CREATE TABLE t (id int, text text)")
    db.execute("CREATE SOURCE s INTO t FROM " + kafka.options("in"))
    is_done, state = caught_up(db, "s", 25), status(db, "s")

verdict(not is_done and f"expected a lag of 0, got {state[:3]}", "the next record is saved")
