"""Dropping a view makes room for another, as the refusal advises.

Trigger: views with long texts, in one cohort, fill the memory for definitions. All but the first
are dropped. In the control that one is too.
Expected: one more such view can be created.
Comes: 53200.
"""

import sys
import time

from cases import answer
from lab import Cluster


def view(n: int) -> str:
    return f"CREATE MATERIALIZED VIEW v{n} AS SELECT n FROM t WHERE s <> '{n:x<200000}'"


with Cluster(sys.argv[1], nodes=1, memory="256MiB") as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE t (n int, s text)")
    made = next(n for n in range(100) if answer(db, view(n)) == "53200")
    assert made > 1
    for n in range(0 if "--control" in sys.argv else 1, made):
        db.execute(f"DROP MATERIALIZED VIEW v{n}")
    time.sleep(3)
    error = answer(db, view(made))

if error:
    print(f"BUG: expected room for a view in a dropped one's place, got {error}")
    sys.exit(1)
print("HOLDS: the dropped views made room")
