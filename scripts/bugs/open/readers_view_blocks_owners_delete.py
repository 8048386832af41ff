"""Promise: and the rights of docs/security.md: DELETE and UPDATE take the privilege of that name, and an
owner has every privilege. SELECT lets a role read a table, not decide what its owner may delete.

Trigger: a role that may only read a stream with a retention makes a view with max(), and erases one key
from its own view. The stream's owner then revokes that SELECT, and deletes or updates a live row.
Right: the owner's statements succeed, or the owner may drop the view, after which they do.
Control: the reader erases nothing.
"""

import sys
import time

from _roles import CONTROL, attempt, code, login, run, users, verdict

from lab import Cluster

with Cluster(sys.argv[1]) as cluster:
    admin = cluster.connect(1)
    users(admin, "ann", "olga")
    run(admin, "GRANT CREATE ON SCHEMA public TO ann, olga")
    ann, olga = login(cluster, "ann", 2), login(cluster, "olga", 3)
    run(
        olga,
        "CREATE TABLE usage (meter int, ts timestamptz, kwh int) WITH (time_column = 'ts', retention = '90 days')",
    )
    run(olga, "GRANT SELECT ON usage TO ann")
    run(ann, "CREATE MATERIALIZED VIEW peaks AS SELECT meter, max(kwh) FROM usage GROUP BY meter")
    run(
        olga,
        "INSERT INTO usage SELECT n, now() - interval '1 year', 1 FROM generate_series(1, 3) n",
    )
    run(olga, "INSERT INTO usage VALUES (1, now(), 9000), (2, now(), 9000)", "FLUSH")
    if not CONTROL:
        print(attempt(ann, "DELETE FROM peaks WHERE meter = 3"))
    run(olga, "REVOKE ALL ON usage FROM ann")
    time.sleep(6)
    bugs = []
    for sql in ("DELETE FROM usage WHERE meter = 1", "UPDATE usage SET kwh = 9 WHERE meter = 2"):
        if code(got := attempt(olga, sql)):
            print(got)
            dropped = attempt(olga, "DROP MATERIALIZED VIEW peaks")
            if code(got := attempt(olga, sql)):
                bugs.append(
                    f"the owner's {sql.split()[0]} should succeed, but got {code(got)}, and dropping the view {code(dropped)}"
                )
verdict(bugs, "the owner could delete and update")
