"""A table keeps its oid, as in PostgreSQL.

Trigger: no fault. One query creates a table and asks for its oid. `--control` sends the two apart.
Expected: a later query gives the same number.
Comes: another, as a table gets its id only at the commit.
"""

import sys

from lab import Cluster

CREATE, ASK = "CREATE TABLE t (n int)", "SELECT 't'::regclass::oid"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    for text in [CREATE, ASK] if "--control" in sys.argv else [f"{CREATE}; {ASK}"]:
        cursor = db.execute(text)
    cursor.nextset()
    first, later = cursor.fetchall(), db.execute(ASK).fetchall()
if first != later:
    print(f"BUG: expected one oid, got {first} and then {later}")
    sys.exit(1)
print("HOLDS: the table has kept its oid")
