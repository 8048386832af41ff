"""No role can suppress another's write by its name, and a new role has nothing of its own.

Trigger: a role saves a named write and is dropped. A new role gets the same name, and uses the
same write_id.
Expected: the new role's write is saved: it has saved nothing under that name.
Comes: it succeeds as a repeat, and its row is not saved.
With --control the new role has another name.
"""

import sys

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect(1) as admin:
    admin.execute("CREATE TABLE readings (kw int)")
    for kw, role in ((1, "loader"), (2, "other" if "--control" in sys.argv else "loader")):
        admin.execute(f"CREATE USER {role} PASSWORD 'password number {kw}'")
        admin.execute(f"GRANT INSERT ON readings TO {role}")
        with cluster.connect(1, user=role, password=f"password number {kw}") as db:
            db.execute("SET write_id = 'feed:1'")
            db.execute(f"INSERT INTO readings VALUES ({kw})")
        admin.execute(f"DROP OWNED BY {role}")
        admin.execute(f"DROP ROLE {role}")
    admin.execute("FLUSH")
    got = [kw for (kw,) in admin.execute("SELECT kw FROM readings ORDER BY 1")]
if got != [1, 2]:
    print(f"BUG: expected both roles' rows [1, 2], got {got}")
    sys.exit(1)
print("HOLDS: both roles' rows are saved")
