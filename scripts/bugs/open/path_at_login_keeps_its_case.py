"""A search path that is given at login is not folded to lower case, so rows go to another schema's table.

Promise: `search_path` works as in PostgreSQL.
Trigger: CREATE SCHEMA Billing, and a client with `options=-c search_path=Billing,public`.
Right: as in PostgreSQL, both mean `billing`, and INSERT INTO reads writes billing.reads.
Control: the client spells the path in lower case.
"""

import sys

from lab import Cluster

path = "billing,public" if "--control" in sys.argv else "Billing,public"
with Cluster(sys.argv[1], nodes=1) as cluster:
    cluster.connect().execute(
        "CREATE SCHEMA Billing; CREATE TABLE Billing.reads (x int); CREATE TABLE reads (x int)"
    )
    db = cluster.connect(options=f"-c search_path={path}")
    db.execute("INSERT INTO reads VALUES (1)")
    found = db.execute(
        "SELECT (SELECT count(*) FROM Billing.reads), (SELECT count(*) FROM public.reads)"
    ).fetchone()
if found != (1, 0):
    print(f"BUG: expected (1, 0) rows in billing.reads and public.reads, and found {found}")
    sys.exit(1)
print("HOLDS: the row is in billing.reads")
