"""Promise: a change of rights holds once it has returned. After `recover`, the roles that a survivor
knew stay. Known from journal/bugs/recover_leads.md.

Trigger: one node of the meta group is down. A REVOKE and a DROP ROLE return, and a node outside the meta
group enforces them. That node restarts, the meta group's other two are lost, and `recover` is run.
Right: both changes still hold. `recover` also says what to do if no survivor had heard of them.
Control: the node outside the meta group does not restart.
"""

import contextlib
import re
import sys
import time

import psycopg
from _roles import CONTROL, attempt, code, login, run, users, verdict

from lab import Cluster

with Cluster(sys.argv[1], nodes=4, memory="512MiB") as cluster:
    # The meta group is on the three nodes with the lowest ids.
    *lost, behind, other = sorted(cluster.nodes, key=cluster.node_id)
    admin = cluster.connect(lost[0])
    users(admin, "ann", "former")
    run(
        admin,
        "ALTER ROLE former SUPERUSER",
        "CREATE TABLE salaries (amount int)",
        "GRANT SELECT ON salaries TO ann",
    )
    run(admin, "INSERT INTO salaries VALUES (900)", "FLUSH")
    time.sleep(2)
    cluster.kill(behind)
    time.sleep(3)
    run(admin, "REVOKE SELECT ON salaries FROM ann", "DROP ROLE former")
    assert code(attempt(login(cluster, "ann", other), "SELECT * FROM salaries")) == "42501"
    cluster.kill(*lost)
    if not CONTROL:
        cluster.kill(other)
        cluster.start(other)
    cluster.start(behind)
    time.sleep(5)
    done = cluster.command("recover", "--accept-data-loss")
    print(done.stdout, done.stderr)
    done.check_returncode()
    admin, bugs = cluster.connect(other), []
    assert any(not code(attempt(admin, "FLUSH")) or time.sleep(1) for _ in range(30))
    time.sleep(6)
    if not code(got := attempt(login(cluster, "ann", other), "SELECT * FROM salaries")):
        bugs.append(f"expected 42501, but the role read {got} again")
    with contextlib.suppress(psycopg.OperationalError):
        bugs.append(
            f"the dropped role logs in, with is_superuser {attempt(login(cluster, 'former', other), 'SHOW is_superuser')}"
        )
is_told = re.search(r"\b(roles?|rights|grants?|REVOKE)\b", done.stdout + done.stderr)
verdict(
    bugs + ["recover said nothing of roles"] * (not is_told),
    "the changes stayed",
)
