"""A role still reads a table that OWNER TO took from it while an upgrade was unfinished.

Promise: OWNER TO works as in PostgreSQL.
Trigger: all nodes run this release, but the upgrade from 0.3.0 is not finished. The owner was also
named in a GRANT ALL ON ALL TABLES.
Right: its grants pass to the new owner, so it gets 42501.
Control: the upgrade is finished first.
Needs BINARY_0_3.
"""

import os
import sys

from _change import restart_all
from _roles import CONTROL, attempt, code, login, run, users, verdict
from _upgrade import finish_upgrade

from lab import Cluster

with Cluster(os.environ["BINARY_0_3"], nodes=1) as cluster:
    run(cluster.connect(), "ALTER SYSTEM SET finish_upgrade_after = '3 days'")
    finish_upgrade(cluster) if CONTROL else restart_all(cluster, sys.argv[1])
    users(db := cluster.connect(), "ann", "heir")
    run(
        db,
        "CREATE TABLE pay (amount int)",
        "ALTER TABLE pay OWNER TO ann",
        "GRANT ALL ON ALL TABLES IN SCHEMA public TO ann",
        "ALTER TABLE pay OWNER TO heir",
        "INSERT INTO pay VALUES (1)",
        "FLUSH",
    )
    found = attempt(login(cluster, "ann"), "TABLE pay")
verdict([f"expected 42501, got {found}"] * (code(found) != "42501"), "the former owner is refused")
