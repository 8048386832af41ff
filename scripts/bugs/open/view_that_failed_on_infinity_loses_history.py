"""A view that 0.2.0 left failing on 'infinity', and that 0.3.0 has run, cannot heal with its history.

Promise: a failing view heals once its row is corrected, and an upgrade loses no history.
Trigger: a view casts a text to a date. In 0.2.0 a row has 'infinity', and fails the view. The row is
deleted under 0.3.0, and the cluster is then upgraded to this release.
Right: the view runs, with its history.
Control: the upgrade skips 0.3.0.
Cause: 0.3.0 subtracts the deleted row from a state that never had it.
Needs BINARY_0_2 and BINARY_0_3.

Known issue (Upgrades): A view that 0.2.0 left failing on `'infinity'`, and that 0.3.0 has run,
[cannot heal with its history].
"""

import os
import sys

from _change import CONTROL, ask, old_binary, restart_all, until, verdict
from _upgrade import finish_upgrade

from lab import Cluster

READ, RIGHT = "SELECT valid_to::text, sum FROM total", [("2030-01-01", 102)]
with Cluster(old_binary(), nodes=1) as cluster:
    db = cluster.connect()
    db.execute(
        "CREATE TABLE usage (ts timestamptz, valid_to text, kwh int)"
        " WITH (time_column = 'ts', retention = '7 days')"
    )
    db.execute(
        "CREATE MATERIALIZED VIEW total AS"
        " SELECT valid_to::date AS valid_to, sum(kwh) FROM usage GROUP BY 1"
    )
    db.execute(
        "INSERT INTO usage VALUES ('2000-01-01', '2030-01-01', 100), (now(), '2030-01-01', 2)"
    )
    db.execute("INSERT INTO usage VALUES (now(), 'infinity', 5)")
    assert isinstance(ask(db, READ), str)
    restart_all(cluster, sys.argv[1] if CONTROL else os.environ["BINARY_0_3"])
    db = cluster.connect()
    db.execute("DELETE FROM usage WHERE valid_to = 'infinity'")
    db.execute("FLUSH")
    finish_upgrade(cluster)
    db = cluster.connect()
    db.execute("SET read_fenced = on")
    until(lambda: ask(db, READ) == RIGHT, 15)
    found = ask(db, READ)
verdict([f"expected {RIGHT}, got {found}"] * (found != RIGHT), "the view has healed")
