"""Two nodes that recover gave up come back and confirm writes, which then vanish with no sign.

Promise: a write is saved once it is acknowledged, and a group that has two histories stops and says so.
Trigger: two nodes of three go away while the third is down. They are taken for lost, and `recover` goes on
with the third. Their machines come back, and start them on their own folders, while the third is down
again. A client writes through them, and then the third starts.
Right: those writes are refused, or kept, or the cluster stops so that the operator can choose a side.
Control: the third node is up when the two come back.
Cause: nothing keeps the two from being a majority of the old members. The revived replica's history then
simply wins (`GoOnAlone`, crates/node/src/recovery.rs:104), though theirs has writes from after the recovery.
"""

import json
import sys
import time

import psycopg

from lab import Cluster

with Cluster(sys.argv[1], init=("--regions", "3", "--partitions", "3")) as cluster:

    def ask(n: int, statement: str, seconds: int) -> list | None:
        """The rows, or None if it keeps failing."""
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            try:
                with cluster.connect(n) as db:
                    db.execute("SET statement_timeout = '5s'")
                    cursor = db.execute(statement)
                    return [row[0] for row in cursor] if cursor.description else []
            except psycopg.Error:
                time.sleep(0.5)
        return None

    assert ask(1, "CREATE TABLE meters (id int PRIMARY KEY)", 20) == []
    assert ask(1, "INSERT INTO meters VALUES (1)", 20) == []
    time.sleep(3)
    cluster.kill(1)
    time.sleep(10)
    assert ask(2, "INSERT INTO meters VALUES (1)", 20) == []
    cluster.kill(2, 3)
    cluster.start(1)
    time.sleep(3)
    done = cluster.command("recover", "--accept-data-loss")
    assert done.returncode == 0, done.stderr
    assert (
        ask(1, "ALTER TABLE meters ACCEPT", 20) == ask(1, "INSERT INTO meters VALUES (2)", 20) == []
    )
    if "--control" not in sys.argv:
        cluster.kill(1)
    cluster.start(2)
    cluster.start(3)
    time.sleep(5)
    is_confirmed = ask(2, "INSERT INTO meters VALUES (3)", 20) == []
    if not cluster.alive(1):
        cluster.start(1)
    time.sleep(12)
    found = ask(2, "SELECT id FROM meters ORDER BY id", 20)
    problems = json.loads(cluster.command("status", "--json").stdout)["problems"]
wanted = [1, 2, 3] if is_confirmed else [1, 2]
if found != wanted and not (found is None and "histories" in str(problems)):
    print(
        f"BUG: {wanted} were confirmed, but the table has {found}, and status names the problems {problems}"
    )
    sys.exit(1)
print("HOLDS: no confirmed write has vanished")
