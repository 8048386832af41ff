"""Promise: a view is readable only while its owner may read its sources, and a plain view works as
in PostgreSQL, which checks each nested view's sources against that view's own owner.

Trigger: an administrator's view reads an analyst's view, and the analyst may read both. The analyst's
view reads a table; the analyst can also point it there later. Its SELECT on that table is revoked.
Right: reading the administrator's view gets 42501, as in PostgreSQL 15.
Control: the outer view belongs to an ordinary role, which may read everything.
"""

import sys

from _roles import CONTROL, attempt, code, login, run, users, verdict

from lab import Cluster

with Cluster(sys.argv[1]) as cluster:
    admin = cluster.connect(1)
    users(admin, "ann", "olga")
    run(admin, "CREATE TABLE salaries (name text PRIMARY KEY)", "GRANT SELECT ON salaries TO ann")
    run(admin, "GRANT CREATE ON SCHEMA public TO ann, olga", "GRANT pg_read_all_data TO olga")
    ann = login(cluster, "ann", 2)
    run(ann, "CREATE VIEW staging AS SELECT 'nothing secret'::text AS name")
    outer = login(cluster, "olga") if CONTROL else admin
    run(outer, "CREATE VIEW report AS SELECT * FROM staging", "GRANT SELECT ON report TO ann")
    run(ann, "CREATE OR REPLACE VIEW staging AS SELECT name FROM salaries")
    run(
        admin,
        "REVOKE SELECT ON salaries FROM ann",
        "INSERT INTO salaries VALUES ('saved after the REVOKE')",
    )
    got = attempt(login(cluster, "ann", 3), "SELECT * FROM report")
verdict(
    [] if code(got) else [f"expected 42501, but the role read {got}"], f"the read got {code(got)}"
)
