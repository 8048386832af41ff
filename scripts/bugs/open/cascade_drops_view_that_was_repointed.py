"""DROP VIEW ... CASCADE takes a materialized view, with its history, that no longer reads the dropped view.

Promise: the replacement takes effect; no statement loses history unasked.
Trigger: a plain view cannot be replaced under a materialized one. So the materialized view is replaced by
one that reads an equal plain view, or has its query written out. The old plain view is then dropped.
Right: the materialized view stays, with its history. Refusing the replacement would do too.
Control: the materialized view has its second query from the start.
"""

import sys

import psycopg

from cases import answer
from lab import Cluster

GOOD = "SELECT kwh FROM readings WHERE kwh > 0"
TOTAL = "MATERIALIZED VIEW total AS SELECT sum(kwh) FROM {} g"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    wrong = []
    for source in ("good_2", f"({GOOD})"):
        db.execute("DROP TABLE IF EXISTS readings CASCADE")
        db.execute(
            "CREATE TABLE readings (ts timestamptz, kwh int) WITH (time_column = 'ts', retention = '1 day')"
        )
        db.execute(f"CREATE VIEW good AS {GOOD}; CREATE VIEW good_2 AS {GOOD}")
        db.execute("CREATE " + TOTAL.format(source if "--control" in sys.argv else "good"))
        db.execute("INSERT INTO readings VALUES (now() - interval '1 year', 100), (now(), 1)")
        db.execute("FLUSH")
        try:
            db.execute("CREATE OR REPLACE " + TOTAL.format(source))
        except psycopg.errors.ObjectNotInPrerequisiteState:
            continue
        db.execute("DROP VIEW good CASCADE")
        if (found := answer(db, "SELECT * FROM total")) != "101":
            wrong.append(f"over {source} it gives {found}")
if wrong:
    print(f"BUG: expected the view to give 101, but {', and '.join(wrong)}")
    sys.exit(1)
print("HOLDS: the view has kept its history")
