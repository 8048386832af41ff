"""Promise: after `recover`, a table that cannot be known to be right is fenced.

Trigger: a node of the meta group is down. Two tables swap their names, a `varchar(3)` is widened, and a CHECK is dropped.
Each then takes a row. All nodes go down, and the meta group's other two are lost.
Right: each table is fenced, or its rows agree with the definition that is served.
Control: that node is up until the outage.
"""

import sys
import time

from _keep import CONTROL, ask, run, tool, until, verdict

import lab

with lab.Cluster(sys.argv[1], nodes=4, memory="512MiB") as cluster:
    *lost, behind, other = sorted(cluster.nodes, key=cluster.node_id)
    db = cluster.connect(lost[0])
    run(
        db,
        "CREATE TABLE live (v text)",
        "CREATE TABLE spare (v text)",
        "CREATE TABLE codes (v varchar(3))",
    )
    run(db, "CREATE TABLE volts (v int CONSTRAINT positive CHECK (v > 0))", "FLUSH")
    time.sleep(2)
    if not CONTROL:
        cluster.kill(behind)
        time.sleep(3)
    run(
        db,
        "ALTER TABLE live RENAME TO x; ALTER TABLE spare RENAME TO live; ALTER TABLE x RENAME TO spare",
    )
    run(
        db,
        "ALTER TABLE codes ALTER COLUMN v TYPE varchar(10)",
        "ALTER TABLE volts DROP CONSTRAINT positive",
    )
    for n in range(20):
        for table, value in (("live", "'for live'"), ("codes", "'too long'"), ("volts", "-1")):
            run(db, f"SET LOCAL write_id = '{table}{n}:1'; INSERT INTO {table} VALUES ({value})")
    run(db, "FLUSH")
    time.sleep(2)
    cluster.kill(*filter(cluster.alive, cluster.nodes))
    cluster.start(behind)
    cluster.start(other)
    time.sleep(5)
    tool(cluster, "recover", "--accept-data-loss")
    db, wrong = cluster.connect(other), []
    until(lambda: not ask(db, "FLUSH"))
    for table, mark in (("spare", "spare"), ("codes", "(3)"), ("volts", "CHECK")):
        rows = ask(db, f"SELECT v, count(*) FROM {table} GROUP BY v")
        if (
            rows
            and not rows.startswith("ERROR 55000")
            and mark in ask(db, f"SHOW CREATE TABLE {table}")
        ):
            wrong.append(f"{table} has {rows}")

verdict(
    wrong and "without a fence, and against their names, types or checks: " + "; ".join(wrong),
    "each table is right or fenced",
)
