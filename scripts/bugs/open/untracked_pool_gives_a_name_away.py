"""A confirmed write is dropped under another client's name, through a pool that tracks no setting.

Promise: an acknowledged write is saved.
Trigger: two clients take turns on one connection. One repeats a write under a lone `SET write_id`, and
the other's unnamed INSERT comes between the two.
Right: each confirmed row is there once, or a statement is refused.
Control: SET LOCAL, in the write's transaction.

Known issue (Lost data): Through a pool that tracks no setting, a lone `SET write_id` [can name
another client's write], which is then dropped. Use `SET LOCAL`.
"""

import contextlib
import sys

import psycopg

from lab import Cluster

NAME, WRITE = "write_id = 'a:1'", "INSERT INTO readings VALUES ('{}')"
first, second = f"SET {NAME}", WRITE.format("a")
if "--control" in sys.argv:
    first, second = "SELECT 1", f"SET LOCAL {NAME}; {second}"
turns = [(first, ""), (second, "a"), (first, ""), (WRITE.format("b"), "b"), (second, "a")]
confirmed: set[str] = set()
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE readings (client text)")
    with contextlib.suppress(psycopg.Error):
        for statement, row in turns:
            db.execute(statement.encode())
            confirmed.update(row)
    found = [row for (row,) in db.execute("SELECT client FROM readings ORDER BY 1")]
if found != sorted(confirmed):
    print(f"BUG: expected the confirmed rows {sorted(confirmed)}, got {found}")
    sys.exit(1)
print("HOLDS: each confirmed row is there once")
