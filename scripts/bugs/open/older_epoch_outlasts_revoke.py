"""Promise: a REVOKE holds also for older epochs, and a view is readable only while its owner may read
its sources.

Trigger: a role has a plain view over a plain view of a table. Its SELECT on the table is revoked, and
further rows are saved. At any later time it replaces the inner view by one that reads nothing, sets
read_epoch to just before that, and reads the outer view.
Right: 42501, or another error.
Control: the inner view is not replaced.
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
    with login(cluster, "ann", 2) as ann:
        run(
            ann,
            "CREATE VIEW staging AS SELECT name FROM salaries",
            "CREATE VIEW report AS SELECT * FROM staging",
        )
    run(admin, "REVOKE SELECT ON salaries FROM ann")
    time.sleep(6)
    run(admin, "INSERT INTO salaries VALUES ('saved 6 s after the REVOKE')")
    ann = login(cluster, "ann", 3)
    run(ann, "FLUSH")
    [(epoch,)] = attempt(ann, "SELECT max(epoch) FROM system.epochs")
    if not CONTROL:
        print(attempt(ann, "CREATE OR REPLACE VIEW staging AS SELECT NULL::text AS name"))
    run(ann, f"SET read_epoch = {epoch}")
    got = attempt(ann, "SELECT * FROM report")
verdict(
    [] if code(got) else [f"expected 42501, but the role read {got}"], f"the read got {code(got)}"
)
