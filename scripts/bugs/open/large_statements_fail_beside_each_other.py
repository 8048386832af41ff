"""CREATE TABLE AS takes any number of rows, also beside another.

docs/memory.md: when the share for writes is spent, large transactions go to disk.
Trigger: four connections, as dbt's default threads, each make a table of 2 million rows at 1GiB.
Expected: all four succeed. Got: 53200 for some.
Control: the same four, one after another.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from _cap import IS_CONTROL, send

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster:

    def build(n):
        with cluster.connect() as db:
            rows = "SELECT i, md5(i::text) FROM generate_series(1, 2000000) i"
            outcome = send(db, f"CREATE TABLE t{n} AS {rows}")
            db.execute(f"DROP TABLE IF EXISTS t{n}")
            return outcome

    outcomes = []
    for _ in range(2):
        with ThreadPoolExecutor(1 if IS_CONTROL else 4) as pool:
            outcomes += pool.map(build, range(4))
if failed := [it for it in outcomes if it != "SELECT 2000000"]:
    print(f"BUG: expected {len(outcomes)} tables; {len(failed)} statements got {set(failed)}")
    sys.exit(1)
print(f"HOLDS: all {len(outcomes)} tables were made")
