"""A query that is too large for memory spills to disk.

Trigger: `count(DISTINCT ...)` and `DISTINCT ON` over 100,000 texts of 1,000 bytes, at
`--memory 256MiB`. The control counts them with GROUP BY.
Expected: 100,000 from each.
Comes: 53200.
"""

import sys

from cases import answer
from lab import Cluster

ROWS, STEP = 100_000, 2000
QUERIES = [
    "SELECT count(DISTINCT s) FROM t",
    "SELECT count(n) FROM (SELECT DISTINCT ON (s) n FROM t ORDER BY s, n) q",
]
if "--control" in sys.argv:
    QUERIES = ["SELECT count(*) FROM (SELECT s FROM t GROUP BY s) q"]
with Cluster(sys.argv[1], nodes=1, memory="256MiB") as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE t (n int, s text)")
    for start in range(0, ROWS, STEP):
        with db.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write("".join(f"{n}\t{n:x<1000}\n" for n in range(start, start + STEP)))
    found = [answer(db, query) for query in QUERIES]

if set(found) != {str(ROWS)}:
    print(f"BUG: expected {ROWS} from each, got {found}")
    sys.exit(1)
print("HOLDS: all texts were counted")
