"""Dropping a view makes room for another, as the refusal advises.

Trigger: views with long texts, in one cohort, fill the memory for definitions. A row of their
stream expires, so the cohort cannot be filled again. All but the first view are dropped. In the
control no row expires.
Expected: soon one more such view can be created.
Comes: 53200, for good.

Known issue (Memory): [A dropped view still counts] against the memory for definitions (`53200`) if
the views that shared work with it [cannot be planned again](docs/views.md#sharing), as when rows
have expired. Raise `--memory`, or drop those views too.
"""

import sys
import time

from cases import answer
from lab import Cluster

RETENTION = "1 day" if "--control" in sys.argv else "2 seconds"


def view(n: int) -> str:
    return f"CREATE MATERIALIZED VIEW v{n} AS SELECT count(*) FROM t WHERE s <> '{n:x<200000}'"


with Cluster(sys.argv[1], nodes=1, memory="256MiB") as cluster, cluster.connect() as db:
    options = f"time_column = 'ts', retention = '{RETENTION}'"
    db.execute(f"CREATE TABLE t (ts timestamptz, s text) WITH ({options})")
    made = next(n for n in range(100) if answer(db, view(n)) == "53200")
    assert made > 1
    db.execute("INSERT INTO t VALUES (now(), 'a')")
    time.sleep(4)
    for n in range(1, made):
        db.execute(f"DROP MATERIALIZED VIEW v{n}")
    deadline = time.monotonic() + 25
    while (error := answer(db, view(made))) and time.monotonic() < deadline:
        time.sleep(1)

if error:
    print(f"BUG: expected room for a view in a dropped one's place, got {error}")
    sys.exit(1)
print("HOLDS: the dropped views made room")
