"""A plain DELETE from a stream with a retention gets 57014, though its rows are deleted.

Promise: any code but 40003 means that this try was not saved.
Trigger: the stream has views, and the DELETE does not name its time column. Its `statement_timeout`, or
a cancel, falls just after the commit. This tries timeouts around the time that the statement takes.
Right: it succeeds, gets 40003, or leaves the row.
Control: the DELETE also has a condition on the time column, which every row passes.
"""

import random
import sys
import time
from collections import Counter

from cases import answer
from lab import Cluster

ROWS, SECONDS = 1500, 45
more = "AND ts IS NOT NULL" if "--control" in sys.argv else ""
with Cluster(sys.argv[1]) as cluster, cluster.connect() as db:
    db.execute(
        "CREATE TABLE readings (ts timestamptz, id int) WITH (time_column = 'ts', retention = '1 day')"
    )
    db.execute(
        "CREATE MATERIALIZED VIEW counts AS SELECT id % 10 AS kind, count(*) FROM readings GROUP BY 1"
    )
    db.execute(f"INSERT INTO readings SELECT now(), generate_series(1, {ROWS})")
    codes, millis, deadline = {}, 50.0, time.monotonic() + SECONDS
    while len(codes) < ROWS and time.monotonic() < deadline:
        answer(db, f"SET statement_timeout = {max(1, round(millis * random.uniform(0.8, 1.2)))}")
        row = len(codes) + 1
        codes[row] = answer(db, f"DELETE FROM readings WHERE id = {row} {more}")
        millis *= 1.05 if codes[row] else 0.95
    with cluster.connect(2) as other:
        other.execute("FLUSH")
        left = {row for (row,) in other.execute("SELECT id FROM readings")}
print(dict(Counter(code or "success" for code in codes.values())))
if gone := [row for row, code in codes.items() if code not in ("", "40003") and row not in left]:
    print(
        f"BUG: expected their rows to stay, but {len(gone)} DELETEs that got {codes[gone[0]]} have deleted them"
    )
    sys.exit(1)
print("HOLDS: no DELETE that was said to have failed has deleted its row")
