"""Promise: a role with no right to write a table cannot stop its writes. Known from journal/lapsing-holds.md,
and docs/security.md says that there is no quota of disk.

Trigger: a role with SELECT and CREATE, and every limit that a role can have, makes views that copy a
stream. The administrator then inserts a modest number of rows, on a disk of 400 MB.
Right: all the inserts succeed. The views may be refused or stopped.
Control: the role's views are small aggregates.
"""

import shutil
import sys
import time

from _roles import CONTROL, attempt, code, login, run, users, verdict

from lab import Cluster

with Cluster(sys.argv[1], nodes=1, disk="400M") as cluster:
    admin = cluster.connect()
    users(admin, "ann")
    run(
        admin,
        "CREATE TABLE readings (n bigint)",
        "GRANT SELECT ON readings TO ann",
        "GRANT CREATE ON SCHEMA public TO ann",
    )
    for limit in (
        "max_statement_time = '10s'",
        "max_query_memory = '64MiB'",
        "max_running_queries = 1",
    ):
        run(admin, f"ALTER ROLE ann SET {limit}")
    for view in range(2):
        wide = " || ".join(f"md5(n || '{view} {part}')" for part in range(8))
        query = "SELECT count(*) FROM readings" if CONTROL else f"SELECT n, {wide} FROM readings"
        attempt(login(cluster, "ann"), f"CREATE MATERIALIZED VIEW copy{view} AS {query}")
    run(admin, "SET statement_timeout = '30s'")
    bugs = []
    for batch in range(100):
        got = attempt(
            admin,
            f"INSERT INTO readings SELECT generate_series({batch * 10000}, {batch * 10000 + 9999})",
        )
        if code(got):
            free = shutil.disk_usage(cluster.nodes[1].folder).free >> 20
            bugs.append(
                f"expected 1,000,000 rows to be saved, but after {batch * 10000} came {code(got)}, with {free} MiB free"
            )
            break
        time.sleep(0.3)
verdict(bugs, "1,000,000 rows were saved")
