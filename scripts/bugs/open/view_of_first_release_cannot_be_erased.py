"""A sound view that 0.1.0 made can neither have a key erased nor gain a column.

Promise: Both need only a `GROUP BY` of one stream that is not fenced, outdated or held.
Trigger: the example of docs/view-history.md, made by 0.1.0 and upgraded. It is none of those.
Right: both statements succeed, and the other meter keeps its history.
Control: 0.2.0 makes the view.
Needs BINARY_0_1 and BINARY_0_2.

Known issue (Upgrades): A view with history that 0.1.0 made [cannot be erased from, or gain
columns].
"""

import sys
import time

from _change import CONTROL, ask, old_binary, restart_all, verdict

from lab import Cluster

QUERY = "MATERIALIZED VIEW by_meter AS SELECT meter, sum(kwh){} FROM usage GROUP BY meter"
with Cluster(old_binary("BINARY_0_2" if CONTROL else "BINARY_0_1"), nodes=1) as cluster:
    db = cluster.connect()
    db.execute(
        "CREATE TABLE usage (meter int, ts timestamptz, kwh int)"
        " WITH (time_column = 'ts', retention = '90 days')"
    )
    db.execute("CREATE " + QUERY.format(""))
    db.execute("INSERT INTO usage VALUES (17, '2000-01-01', 100), (18, '2000-01-01', 7)")
    db.execute("FLUSH")
    restart_all(cluster, sys.argv[1])
    time.sleep(3)
    db = cluster.connect()
    assert ask(db, "SELECT state, outdated FROM system.views") == [("running", None)]
    statements = [
        "DELETE FROM by_meter WHERE meter = 17",
        "CREATE OR REPLACE " + QUERY.format(", count(*)"),
    ]
    errors = [error for sql in statements if (error := ask(db, sql))]
    print(*errors, sep="\n")
    found = ask(db, "TABLE by_meter ORDER BY 1")
fault = f"expected [(18, 7, 1)], got {[error[:5] for error in errors]} and {found}"
verdict([fault] * (found != [(18, 7, 1)]), "the key is erased, and the column gained")
