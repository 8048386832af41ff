"""Promise: a view is readable only while its owner may read its sources, so that no view puts its owner
beyond the reach of a REVOKE.

Trigger: a role has a view of a table, with a retention, and a second view over that. Its SELECT on the
table is revoked. Both views are still kept up, and the second keeps the rows that expire in the first.
Later the role replaces the first view by one of its own empty table, and reads the second.
Right: it gets no row that was saved after the REVOKE.
Control: the first view has no retention, so the second has no history.
"""

import sys
import time

from _roles import CONTROL, attempt, code, login, run, users, verdict

from lab import Cluster

OPTIONS = "" if CONTROL else "WITH (time_column = 'ts', retention = '2 seconds')"
with Cluster(sys.argv[1]) as cluster:
    admin = cluster.connect(1)
    users(admin, "ann")
    run(admin, "CREATE TABLE payments (ts timestamptz DEFAULT now(), payee text, amount int)")
    run(admin, "GRANT SELECT ON payments TO ann", "GRANT CREATE ON SCHEMA public TO ann")
    with login(cluster, "ann", 2) as ann:
        run(ann, f"CREATE MATERIALIZED VIEW recent {OPTIONS} AS SELECT * FROM payments")
        run(
            ann,
            "CREATE MATERIALIZED VIEW totals AS SELECT payee, sum(amount) FROM recent GROUP BY payee",
        )
    run(admin, "REVOKE SELECT ON payments FROM ann")
    time.sleep(6)
    run(
        admin,
        "INSERT INTO payments (payee, amount) SELECT 'payee ' || n, n FROM generate_series(1, 1000) n",
    )
    time.sleep(6)
    ann = login(cluster, "ann", 3)
    print("before:", attempt(ann, "SELECT * FROM totals LIMIT 1"))
    run(ann, "CREATE TABLE nothing (ts timestamptz, payee text, amount int)")
    print(
        attempt(
            ann, f"CREATE OR REPLACE MATERIALIZED VIEW recent {OPTIONS} AS SELECT * FROM nothing"
        )
    )
    got = attempt(ann, "SELECT * FROM totals ORDER BY 2")
leaked = [] if code(got) else got
verdict(
    [
        f"expected none of the 1000 rows saved after the REVOKE, but the role read {len(leaked)}: {leaked[:2]}"
    ]
    * bool(leaked),
    f"the role got {code(got) or got}",
)
