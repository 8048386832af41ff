"""A program that worked with 8ad98c4 keeps working.

Trigger: no fault. A block truncates a keyed table that is empty, and then reads it or truncates
it again, as a first load or a test's set-up does. `--control` uses DELETE in place of the first
TRUNCATE.
Expected: both blocks commit, as with 8ad98c4.
Comes: 0A000, reading "p" after writing it in the same transaction.
"""

import sys

import psycopg

from lab import Cluster

first, errors = "DELETE FROM p" if "--control" in sys.argv else "TRUNCATE p", []
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE p (id int PRIMARY KEY)")
    for then in ("SELECT count(*) FROM p", "TRUNCATE p"):
        try:
            db.execute(f"{first}; {then}")
        except psycopg.Error as error:
            errors.append(error.sqlstate)
if errors:
    print(f"BUG: expected both blocks to commit, got {errors}")
    sys.exit(1)
print("HOLDS: both blocks commit")
