"""Promise: and docs/operations.md on growing: a failing view holds nothing else back, and `partitions` can be raised.

Trigger: an analyst's view fails on a zero. The operator doubles `partitions`.
Right: the split of these few rows ends within a minute, or the statement is refused and changes nothing.
Promise: admits that a split waits for such a view.
Control: no zero.
"""

import sys
import time

from _keep import CONTROL, ask, run, verdict

import lab

with lab.Cluster(sys.argv[1], nodes=1, init=("--partitions", "2")) as cluster:
    db = cluster.connect()
    run(db, "CREATE TABLE readings (kw int)", "CREATE ROLE ann LOGIN PASSWORD 'a long password'")
    run(db, "GRANT SELECT ON readings TO ann", "GRANT CREATE ON SCHEMA public TO ann")
    run(
        cluster.connect(user="ann", password="a long password"),
        "CREATE MATERIALIZED VIEW mine AS SELECT sum(100 / kw) FROM readings",
    )
    run(db, f"INSERT INTO readings VALUES ({int(CONTROL)})", "FLUSH")
    time.sleep(1)
    said = ask(db, "ALTER SYSTEM SET partitions = 4")
    print(cluster.command("status").stdout)

verdict(
    said and not said.startswith("ERROR 55000") and f"the split of one row does not end: {said}",
    said or "the split has ended",
)
