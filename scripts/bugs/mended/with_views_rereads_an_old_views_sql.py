"""restore --table --with-views gives a view from 0.2.0 another meaning, and so other rows.

Promise: an upgraded view keeps its meaning, and --with-views creates the same views again.
Trigger: a view of 0.2.0 calls a table `asof`, just before JOIN. The upgrade keeps that an alias. The table
is then backed up, dropped, and restored with its views. It needs BINARY_0_2.
Right: the view has 111, as before, or the command names it and fails.
Control: the alias is `cutoff`.
"""

import os
import signal
import sys
from pathlib import Path

from _upgrade import finish_upgrade

from lab import Cluster

ALIAS = "cutoff" if "--control" in sys.argv else "asof"
with Cluster(os.environ["BINARY_0_2"], nodes=1) as cluster:
    with cluster.connect() as db:
        db.execute("CREATE TABLE closings (closed date PRIMARY KEY)")
        db.execute("CREATE TABLE usage (used date, kwh int)")
        db.execute("INSERT INTO closings VALUES ('2026-01-31')")
        db.execute(
            "INSERT INTO usage VALUES ('2026-01-01', 100), ('2026-01-02', 10), ('2026-01-03', 1)"
        )
        query = f"SELECT sum(kwh) FROM closings {ALIAS} JOIN usage ON used <= closed"
        db.execute(f"CREATE MATERIALIZED VIEW billed AS {query}")
    cluster.kill(1, how=signal.SIGTERM)
    cluster.binary = str(Path(sys.argv[1]).resolve())
    cluster.start(1)
    cluster.wait_whole()
    finish_upgrade(cluster)
    place = cluster.folder / "backup"
    with cluster.connect() as db:
        assert db.execute("SELECT * FROM billed").fetchone() == (111,)
        assert cluster.command("backup", place).returncode == 0
        db.execute("DROP TABLE usage CASCADE")
        done = cluster.command("restore", place, "--table", "usage", "--with-views")
        if done.returncode:
            assert "billed" in done.stderr, done.stderr
        elif (found := db.execute("SELECT * FROM billed").fetchone()[0]) != 111:
            print(f"BUG: expected 111, but the restored view has {found}")
            sys.exit(1)
print("HOLDS: the view has not changed its meaning")
