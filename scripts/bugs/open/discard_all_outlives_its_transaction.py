"""DISCARD ALL among other statements drops the temporary tables, though its transaction fails.

Promise: no statement of a string outlives a later one's failure, and one that cannot be part of a commit
is refused among others.
Trigger: DISCARD ALL is followed by a statement that fails. The next DELETE of the temporary table then
empties the lasting table that it hid.
Right: 25001, as in PostgreSQL 15, and the temporary table stays.
Control: the string has RESET ALL instead.
Cause: it is refused only after BEGIN, and acts at once (crates/gateway/src/connection/mod.rs:299).
"""

import contextlib
import sys

import psycopg

from lab import Cluster

first = "RESET ALL" if "--control" in sys.argv else "DISCARD ALL"
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE readings AS SELECT 1 AS kwh")
    db.execute("CREATE TEMP TABLE readings AS SELECT 2 AS kwh")
    with contextlib.suppress(psycopg.Error):
        db.execute(f"{first}; SELECT 1 / 0")
    db.execute("DELETE FROM readings")
    found = db.execute("SELECT * FROM public.readings").fetchall()
if found != [(1,)]:
    print(f"BUG: expected the lasting table to keep its row, got {found}")
    sys.exit(1)
print("HOLDS: the failed string has changed nothing")
