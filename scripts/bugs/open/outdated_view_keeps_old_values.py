"""After an upgrade, a view gives its new rows the values that its query has.

Trigger: a backup of format 2 is restored. Its view `peak` has the greatest of the readings whose `real`
is IN (229.9, 230.1), which that release matched wrongly, and it has history from an expired row.
A reading of 229.9 then arrives.
Expected: the view has it, as its query does. Got: the view stays as it was.
Control: the view is first replaced WITH (forget_expired).
"""

import sys

import upgraded
from lab import Cluster

with Cluster(sys.argv[1]) as cluster:
    upgraded.restore(cluster)
    with cluster.connect(1) as db:
        if "--control" in sys.argv:
            db.execute(
                f"CREATE OR REPLACE MATERIALIZED VIEW peak WITH (forget_expired) AS {upgraded.PEAK}"
            )
        db.execute("INSERT INTO aging VALUES (now(), 229.9, 2)")
        view, query = db.execute(f"SELECT (SELECT n FROM peak), ({upgraded.PEAK})").fetchone()
assert query == 2, query
if view != query:
    print(f"BUG: expected the view to have {query}, as its query does, got {view}")
    sys.exit(1)
print("HOLDS: the view has the new row")
