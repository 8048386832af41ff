"""A transaction's DROP or TRUNCATE of `staging` destroys the table that has since become `live`.

Promise: a block whose definition became impossible gets 40001 and changes nothing.
Trigger: one connection has dropped or truncated `staging`, and has not yet committed. Another renames
`staging` to `live`, and writes to it. Both succeed. The first then commits.
Right: `live` keeps its rows, since no statement has named it. The commit or the rename should fail.
Control: the rename comes just before the DROP or TRUNCATE.
"""

import sys
import time

import psycopg

from cases import answer
from lab import Cluster

SWAP = "ALTER TABLE staging RENAME TO live"
# The second has no BEGIN. It is one transaction up to its pipeline's Sync, as one text would be.
CASES = {
    "DROP": (
        ["BEGIN", "DROP TABLE IF EXISTS staging", "CREATE TABLE staging (kwh int)"],
        ["COMMIT"],
    ),
    "TRUNCATE": (["CREATE TEMP TABLE scratch (x int)", "TRUNCATE staging", "SELECT 1"], []),
}


def publish(db):
    """Whether `live` is confirmed to have 101 rows."""
    return answer(db, SWAP) == answer(db, "INSERT INTO live VALUES (101)") == ""


with Cluster(sys.argv[1]) as cluster, cluster.connect(2) as other:
    wrong = []
    for name, (first, rest) in CASES.items():
        other.execute("DROP TABLE IF EXISTS staging, live")
        other.execute("CREATE TABLE staging AS SELECT generate_series(1, 100) AS kwh")
        is_published = "--control" in sys.argv and publish(other)
        try:
            with cluster.connect(1) as db, db.pipeline():
                for statement in first:
                    db.execute(statement)
                db.pgconn.send_flush_request()
                db.pgconn.flush()
                time.sleep(2)
                is_published = is_published or publish(other)
                for statement in rest:
                    db.execute(statement)
        except psycopg.Error as error:
            print(f"{name}: {error.sqlstate} {error}")
        other.execute("FLUSH")
        found = answer(other, "SELECT count(*) FROM live")
        print(f"{name}: counting live gives {found}")
        if is_published and found != "101":
            wrong.append(f"{found} after the {name} of staging")
if wrong:
    print(f"BUG: expected 101 rows in live, but got {', and '.join(wrong)}")
    sys.exit(1)
print("HOLDS: live has all its rows")
