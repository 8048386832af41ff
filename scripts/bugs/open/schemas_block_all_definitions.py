"""There can be 10,000 schemas, and making them blocks no other definition.

Trigger: one connection creates 3,000 empty schemas at 1GiB. Nothing is dropped or altered.
Expected: all succeed, and so does a temporary table afterwards. Got: 53200 for both.
Control: 300 schemas.
"""

import sys

from _cap import IS_CONTROL, mib, send

from lab import Cluster

WANTED, made = 300 if IS_CONTROL else 3000, 0
with Cluster(sys.argv[1], nodes=1) as cluster:
    db = cluster.connect()
    while (
        made < WANTED and (outcome := send(db, f"CREATE SCHEMA tenant_{made}")) == "CREATE SCHEMA"
    ):
        made += 1
    table, heap = send(db, "CREATE TEMP TABLE t (a int)"), mib(cluster, 1, "RssAnon")
if made < WANTED or table != "CREATE TABLE":
    print(
        f"BUG: expected {WANTED} schemas and a table; got {outcome} after {made}, and {table}, with a heap of {heap} MiB"
    )
    sys.exit(1)
print(f"HOLDS: {made} schemas and a table, with a heap of {heap} MiB")
