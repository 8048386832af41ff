"""A plain ORDER BY, or a window, over rows of a few hundred bytes fails with 53200 on an idle cluster.

Promise: sorts spill, up to 64 GiB a node. The manual lists what must fit in memory, and this is not among it.
Trigger: a million rows of 360 bytes are sorted on three nodes of 1GiB. Nothing else runs, so a retry fails too.
Right: all rows come, in order.
Control: the rows have 68 bytes.
Cause: scans and sorts keep batches of a fixed number of rows, here of 3 MB (crates/query/src/plan/launch.rs:197). The
sorts and merges of one query's threads take the budget between them, and one that has nothing left to spill is then
refused the memory for its next batch (crates/query/src/memory.rs:76-81). Fairly sure.
"""

import sys

import psycopg

from lab import Cluster

ROWS, COPIES = 1_000_000, 1 if "--control" in sys.argv else 10
QUERIES = [
    "SELECT * FROM events ORDER BY id",
    "SELECT id, lag(note) OVER (PARTITION BY id % 100 ORDER BY tag) IS NULL FROM events ORDER BY id",
]
wrong = []
with Cluster(sys.argv[1]) as cluster, cluster.connect() as db:
    columns = f"id, md5(id::text) AS tag, repeat(md5(id::text), {COPIES}) AS note"
    db.execute(f"CREATE TABLE events AS SELECT {columns} FROM generate_series(1, {ROWS}) id")
    for query in QUERIES:
        try:
            if [row[0] for row in db.execute(query)] != list(range(1, ROWS + 1)):
                wrong.append("other rows")
        except psycopg.Error as error:
            print(f"{query}: {error}")
            wrong.append(error.sqlstate)
if wrong:
    print(f"BUG: expected {ROWS} sorted rows, got {wrong}")
    sys.exit(1)
print("HOLDS: both queries gave all rows in order")
