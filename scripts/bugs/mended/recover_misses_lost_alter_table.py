"""`recover` does not notice a lost `ALTER TABLE`, so it serves made-up values and loses rows.

Promise: In a table without a fence each write is there whole with its name, or gone
whole with it. A table that cannot be known to be right is fenced.
Trigger: a node of the meta group is down. One table drops a `NOT NULL` column, another gets a longer
retention, and both take rows. All nodes go down, and the meta group's other two are lost.
Right: the tables are fenced. Or else no row has a value that no one wrote, and the steps of
docs/troubleshooting.md bring back all 20 old rows.
Control: that node is up until the outage, and so knows of the changes.
"""

import sys
import time

from _change import CONTROL, ask, until, verdict

from lab import Cluster

LENGTHEN = "ALTER TABLE archive SET (retention = '10 years')"


def send(table: str, value: str) -> None:
    for n in range(20):
        db.execute(f"SET write_id = '{table}{n}:1'; INSERT INTO {table} VALUES ({value})")
    db.execute("FLUSH")


with Cluster(sys.argv[1], nodes=4, memory="512MiB") as cluster:
    # The meta group is on the three nodes with the lowest ids.
    *lost, behind, other = sorted(cluster.nodes, key=cluster.node_id)
    db = cluster.connect(lost[0])
    db.execute("CREATE TABLE readings (n int, volts int NOT NULL CHECK (volts > 200))")
    db.execute(
        "CREATE TABLE archive (ts timestamptz) WITH (time_column = 'ts', retention = '1 day')"
    )
    db.execute("INSERT INTO readings VALUES (0, 230)")
    db.execute("FLUSH")
    time.sleep(2)
    if not CONTROL:
        cluster.kill(behind)
        time.sleep(3)
    db.execute("ALTER TABLE readings DROP COLUMN volts")
    db.execute(LENGTHEN)
    send("readings", "1")
    send("archive", "now() - interval '1 year'")
    time.sleep(2)

    cluster.kill(*filter(cluster.alive, cluster.nodes))
    cluster.start(behind)
    cluster.start(other)
    time.sleep(5)
    done = cluster.command("recover", "--accept-data-loss")
    print(done.stdout, done.stderr)
    done.check_returncode()
    db, faults = cluster.connect(other), []
    assert until(lambda: ask(db, "FLUSH") == [], 30)

    volts = ask(db, "SELECT volts, count(*) FROM readings GROUP BY 1 ORDER BY 1")
    if volts != [(230, 1)] and volts[:5] not in ("55000", "42703"):
        faults.append(f"volts: expected only (230, 1) or a fence, got {volts}")
    db.execute(LENGTHEN)
    send("archive", "now() - interval '1 year'")
    rows = ask(db, "SELECT count(*) FROM archive")
    if rows != [(20,)] and rows[:5] != "55000":
        faults.append(f"archive: expected 20 rows or a fence after all were sent again, got {rows}")
verdict(faults, f"{volts}; {rows}")
