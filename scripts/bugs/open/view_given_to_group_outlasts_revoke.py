"""Promise: once a REVOKE has returned, it holds. The journal has this for a group that may create
(journal/bugs/view_given_to_read_all_outlives_revoke.md). But the guard asks only whether the group may
create in the view's schema, and a schema's owner can grant that itself, though docs/security.md says
that granting CREATE takes an administrator. So a group that was only ever given SELECT is enough.

Trigger: a member of a read-only group has a schema of its own. It grants the group CREATE there, makes
a view, grants it to itself, and gives it to the group. It is then taken out of the group.
Right: one of those steps is refused, or the role reads no row that is saved afterwards.
Control: it does not grant CREATE to the group.
"""

import sys

from _roles import CONTROL, attempt, code, login, run, users, verdict

from lab import Cluster

with Cluster(sys.argv[1]) as cluster:
    admin = cluster.connect(1)
    users(admin, "ann")
    run(admin, "CREATE TABLE salaries (name text PRIMARY KEY)", "CREATE ROLE readers")
    run(
        admin,
        "GRANT SELECT ON salaries TO readers",
        "GRANT readers TO ann",
        "CREATE SCHEMA ann AUTHORIZATION ann",
    )
    ann = login(cluster, "ann", 2)
    steps = ["GRANT CREATE ON SCHEMA ann TO readers"] * (not CONTROL) + [
        "CREATE VIEW ann.mine AS SELECT * FROM salaries",
        "GRANT SELECT ON ann.mine TO ann",
        "ALTER VIEW ann.mine OWNER TO readers",
    ]
    for sql in steps:
        print(sql, "->", attempt(ann, sql))
    run(admin, "REVOKE readers FROM ann", "INSERT INTO salaries VALUES ('saved after the REVOKE')")
    assert code(attempt(ann, "SELECT * FROM salaries")) == "42501"
    got = attempt(ann, "SELECT * FROM ann.mine")
verdict(
    [] if code(got) else [f"expected 42501, but the role read {got}"], f"the read got {code(got)}"
)
