"""A block commits a table into a schema that has been dropped, and its rows are then under no name it used.

Promise: a block whose definition became impossible gets 40001 and changes nothing.
Trigger: a block creates and fills etl.readings. Before it commits, another connection drops the schema,
which seems empty to it.
Right: the commit or the DROP SCHEMA fails. Here both succeed, and the table is public."etl.readings".
Control: the schema is dropped after the commit, which is then refused.
"""

import sys

from cases import answer
from lab import Cluster

with Cluster(sys.argv[1]) as cluster, cluster.connect(1) as db, cluster.connect(2) as other:
    db.execute("CREATE SCHEMA etl")
    db.execute("BEGIN")
    db.execute("CREATE TABLE etl.readings AS SELECT generate_series(1, 100) AS kwh")
    steps = [(other, "DROP SCHEMA etl"), (db, "COMMIT")]
    codes = {
        text: answer(who, text) for who, text in (steps[::-1] if "--control" in sys.argv else steps)
    }
    found, again = (
        answer(other, "SELECT count(*) FROM etl.readings"),
        answer(other, "CREATE SCHEMA IF NOT EXISTS etl"),
    )
if codes["COMMIT"] == "" and found != "100":
    print(
        f"BUG: COMMIT succeeded, so expected 100 rows in etl.readings, but got {found}; CREATE SCHEMA etl gives {again}"
    )
    sys.exit(1)
print(f"HOLDS: {codes}")
