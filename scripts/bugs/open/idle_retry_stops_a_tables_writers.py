"""An idle transaction that has lost twice stops updates of other rows for 30 seconds.

Harm: those with a shorter `statement_timeout` fail.
Cause: `Turn::keep` renews a turn even while its client is silent.
Control: the transaction has not lost before.
"""

import sys

from _change import CONTROL, ask, verdict

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, n int)")
    db.execute("INSERT INTO t VALUES (1, 0), (2, 0)")
    idle, update = cluster.connect(), "UPDATE t SET n = n + 1 WHERE id = "
    for _ in range(0 if CONTROL else 2):
        idle.execute(f"BEGIN; {update}1")
        db.execute(f"{update}1")
        assert ask(idle, "COMMIT").startswith("40001")
    idle.execute(f"BEGIN; {update}1")
    db.execute("SET statement_timeout = '15s'")
    error = ask(db, f"{update}2")
verdict([f"an update of another row got {error}"] * bool(error), "another row is updated")
