"""Promise: a sink that was created sends its table's rows.

Trigger: one sink's topic is compacted. Another's table has a row of 6 MB, and its topic allows records of 20 MB.
Right: each topic gets its row within 30 s, or CREATE SINK is refused.
Control: a plain topic, and a row of 600 kB.
"""

import os
import sys

from _kafka import Kafka, replay, until
from _keep import CONTROL, ask, run, verdict

import lab

with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    db, wrong = cluster.connect(), []
    kafka.topic("compacted", settings={"cleanup.policy": "delete" if CONTROL else "compact"})
    kafka.topic("long_row", settings={"max.message.bytes": "20000000"})
    for name, size in (("compacted", 1), ("long_row", 300_000 if CONTROL else 3_000_000)):
        run(db, f"CREATE TABLE {name} (id int PRIMARY KEY, note text)")
        db.execute(f"INSERT INTO {name} VALUES (1, %s)", [os.urandom(size).hex()])
        if not ask(db, f"CREATE SINK {name} FROM {name} INTO " + kafka.options(name)) and not until(
            lambda: replay(kafka.read(name)), 30
        ):
            wrong.append(
                ask(
                    db,
                    f"SELECT name, state, right(error, 110) FROM system.sinks WHERE name = '{name}'",
                )
            )

verdict(wrong and "nothing is sent: " + "; ".join(wrong), "each sink delivers, or is refused")
