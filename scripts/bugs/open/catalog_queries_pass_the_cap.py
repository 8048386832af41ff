"""Clients that list the tables at once leave a node within --memory.

Trigger: there are 3,000 tables of two columns, where 7,000 are allowed at this cap. 40 clients
each ask pg_catalog for the columns of one table, as drivers and tools do when they connect.
Expected: 2 for each, or they wait, or get 53200, at 512MiB. The node is killed at twice its cap.
Control: the same clients ask one after another.
"""

import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from _cap import IS_CONTROL, Limit, mib, send

from lab import Cluster

CAP_MIB, CLIENTS = 512, 40
COLUMNS = ", ".join(f"c{i} int" for i in range(2))
QUERY = """SELECT count(*) FROM pg_class c JOIN pg_attribute a ON attrelid = c.oid
    JOIN pg_namespace n ON n.oid = relnamespace
    WHERE nspname LIKE 'public' AND relname LIKE 't7' AND attnum > 0"""

with Cluster(sys.argv[1], nodes=1, memory=f"{CAP_MIB}MiB") as cluster:
    db = cluster.connect()
    for first in range(0, 3000, 50):
        db.execute("; ".join(f"CREATE TABLE t{i} ({COLUMNS})" for i in range(first, first + 50)))
    clients = [cluster.connect() for _ in range(CLIENTS)]
    print(f"before: {mib(cluster, 1)} MiB")
    with (
        Limit(cluster, 2 * CAP_MIB) as limit,
        ThreadPoolExecutor(1 if IS_CONTROL else CLIENTS) as pool,
    ):
        outcomes = Counter(pool.map(lambda client: send(client, QUERY), clients))
if limit.peak > CAP_MIB or not set(outcomes) <= {(2,), "53200"}:
    print(f"BUG: expected at most {CAP_MIB} MiB; got {limit.peak}, and {dict(outcomes)}")
    sys.exit(1)
print(f"HOLDS: the peak was {limit.peak} MiB")
