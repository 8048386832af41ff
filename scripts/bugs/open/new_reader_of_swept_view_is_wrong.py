"""A view that is created after an upgrade has the rows of its query.

Trigger: a backup of format 2 is restored. That release had lost some of the 500 rows of its view
`online`, which stays as it is for the sake of a reader with history. A new view counts its rows,
and then all the rows of its table are deleted.
Expected: the count is 500, and then 0. Got: fewer both times.
Control: the reader with history is dropped first, so that `online` is filled again.
"""

import sys

import upgraded
from lab import Cluster

with Cluster(sys.argv[1]) as cluster:
    upgraded.restore(cluster)
    with cluster.connect(1) as db:
        if "--control" in sys.argv:
            db.execute("DROP MATERIALIZED VIEW sightings")
            upgraded.settle(cluster)
        db.execute("CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM online")
        counts = db.execute("SELECT * FROM counted").fetchone()
        db.execute("DELETE FROM status")
        counts += db.execute("SELECT * FROM counted").fetchone()
if counts != (upgraded.METERS, 0):
    print(f"BUG: expected the counts {(upgraded.METERS, 0)}, got {counts}")
    sys.exit(1)
print("HOLDS: the new view has every row")
