"""recover goes on from one cut-off node though it can reach a sound majority, whose writes then vanish.

Promise: a network split loses no saved write, and `recover` gives up only what lost nodes alone had.
Trigger: one node of three is cut off from the others, so `status` through it shows groups without leaders.
The operator runs `recover` with all three addresses. No node is lost, and the command can reach each. The
other two confirm writes before and after it, and then the network heals.
Right: the command refuses or does nothing, or the cluster stops so that the operator can choose a side.
Control: the same addresses in another order, and the command finds that every group has a leader.
Cause: only the first address that answers is asked (crates/tidemark/src/admin.rs:203), and that node takes
all that it cannot reach for lost (crates/node/src/recovery/survey.rs:177). Its history then simply wins.
"""

import json
import sys
import time

import psycopg

from lab import Cluster

with Cluster(sys.argv[1], init=("--regions", "3", "--partitions", "3")) as cluster:

    def ask(statement: str) -> list | None:
        """The rows through node 2, or None if it keeps failing."""
        deadline = time.monotonic() + 25
        while time.monotonic() < deadline:
            try:
                with cluster.connect(2) as db:
                    db.execute("SET statement_timeout = '5s'")
                    cursor = db.execute(statement)
                    return [row[0] for row in cursor] if cursor.description else []
            except psycopg.Error:
                time.sleep(0.5)
        return None

    assert (
        ask("CREATE TABLE meters (id int PRIMARY KEY)")
        == ask("INSERT INTO meters VALUES (1)")
        == []
    )
    time.sleep(2)
    cluster.split(1)
    time.sleep(4)
    assert ask("INSERT INTO meters VALUES (2)") == []
    order = [2, 3, 1] if "--control" in sys.argv else [1, 2, 3]
    print(cluster.command("status", ask=order).stdout)
    done = cluster.command("recover", "--accept-data-loss", ask=order)
    print(done.stdout + done.stderr)
    wanted = [1, 2, 3] if ask("INSERT INTO meters VALUES (3)") == [] else [1, 2]
    cluster.heal()
    time.sleep(15)
    found = ask("SELECT id FROM meters ORDER BY id")
    problems = json.loads(cluster.command("status", "--json").stdout)["problems"]
if found != wanted and not (found is None and "histories" in str(problems)):
    print(
        f"BUG: {wanted} were confirmed, but the table has {found}, and status names the problems {problems}"
    )
    sys.exit(1)
print("HOLDS: no confirmed write has vanished")
