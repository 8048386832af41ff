"""Promise: a REVOKE holds also for open transactions, and a view is readable only while its owner may
read its sources.

Trigger: a role has two plain views, one over the other. In a transaction it replaces the inner one so
that it reads a table. Its SELECT on the table is then revoked, and further rows are saved.
Right: reading the outer view in that transaction gets 42501, or another error.
Control: the replacement is committed before the REVOKE.
"""

import sys
import time

from _roles import CONTROL, attempt, code, login, run, users, verdict

from lab import Cluster

with Cluster(sys.argv[1]) as cluster:
    admin = cluster.connect(1)
    users(admin, "ann")
    run(admin, "CREATE TABLE salaries (name text PRIMARY KEY)", "GRANT SELECT ON salaries TO ann")
    run(admin, "GRANT CREATE ON SCHEMA public TO ann")
    ann = login(cluster, "ann", 2)
    run(
        ann,
        "CREATE VIEW staging AS SELECT NULL::text AS name",
        "CREATE VIEW report AS SELECT * FROM staging",
    )
    run(ann, "BEGIN", "CREATE OR REPLACE VIEW staging AS SELECT name FROM salaries")
    if CONTROL:
        run(ann, "COMMIT", "BEGIN")
    run(admin, "REVOKE SELECT ON salaries FROM ann")
    time.sleep(6)
    run(admin, "INSERT INTO salaries VALUES ('saved 6 s after the REVOKE')")
    got = attempt(ann, "SELECT * FROM report")
verdict(
    [] if code(got) else [f"expected 42501, but the role read {got}"], f"the read got {code(got)}"
)
