"""One suspended view keeps the partitions from being split.

Trigger: an analyst's view is suspended. The operator doubles `partitions`.
Right: the split of these few rows ends within a minute, or the statement is refused and changes nothing.
Control: the view runs.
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
    run(db, *["ALTER MATERIALIZED VIEW mine SUSPEND"] * (not CONTROL))
    run(db, "INSERT INTO readings VALUES (1)", "FLUSH")
    time.sleep(1)
    said = ask(db, "ALTER SYSTEM SET partitions = 4")
    print(cluster.command("status").stdout)

verdict(
    said and not said.startswith("ERROR 55000") and f"the split of one row does not end: {said}",
    said or "the split has ended",
)
