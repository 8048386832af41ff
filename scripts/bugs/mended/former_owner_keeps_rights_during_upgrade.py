"""A role still reads a table that OWNER TO took from it while an upgrade was unfinished.

Promise: OWNER TO works as in PostgreSQL.
Trigger: all nodes run this release, but the upgrade from 0.4.0 is not finished. The owner was also
named in a GRANT ALL ON ALL TABLES.
Right: its grants pass to the new owner, so it gets 42501.
Control: the upgrade is finished first.
Needs BINARY_0_4.
"""

import os
import sys

from _change import restart_all
from _roles import CONTROL, attempt, code, login, run, users, verdict
from _upgrade import finish_upgrade

from lab import Cluster

with Cluster(os.environ["BINARY_0_4"], nodes=1) as cluster:
    run(cluster.connect(), "ALTER SYSTEM SET finish_upgrade_after = '3 days'")
    finish_upgrade(cluster) if CONTROL else restart_all(cluster, sys.argv[1])
    users(db := cluster.connect(), "ann", "heir")
    ann, faults = login(cluster, "ann"), []
    for n, handover in enumerate(
        [
            "ALTER TABLE s0.pay OWNER TO heir; ALTER SCHEMA s0 OWNER TO heir",
            "BEGIN; ALTER TABLE s1.pay OWNER TO heir; ALTER SCHEMA s1 OWNER TO heir; COMMIT",
            "REASSIGN OWNED BY ann TO heir",
        ]
    ):
        run(db, f"CREATE SCHEMA s{n} AUTHORIZATION ann")
        run(ann, f"CREATE TABLE s{n}.pay (amount int)")
        run(db, f"GRANT ALL ON s{n}.pay TO ann", f"GRANT CREATE ON SCHEMA s{n} TO ann")
        run(db, *handover.split("; "))
        for sql in (f"TABLE s{n}.pay", f"CREATE TABLE s{n}.other (a int)"):
            found = attempt(ann, sql)
            faults += [f"after {handover}, {sql} gives {found}"] * (code(found) != "42501")
verdict(faults, "the former owner is refused")
