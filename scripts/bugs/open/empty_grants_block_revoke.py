"""A new role has no rights of its own, and an administrator can always take a role's rights or
login away.

Trigger: a role that may only read one table repeats GRANT USAGE ON SCHEMA public, which
"changes nothing".
Expected: the administrator's REVOKE and NOLOGIN work.
Comes: each such GRANT is kept as a version of the catalog. Once they fill their budget, the
administrator gets 53200 for REVOKE, NOLOGIN, a new password, TRUNCATE and CREATE TABLE, and the
role goes on reading.
With --control the role sends as many SELECTs.
"""

import sys
import threading
import time

import psycopg

from lab import Cluster

STATEMENT = "SELECT 1" if "--control" in sys.argv else "GRANT USAGE ON SCHEMA public TO guest"


def repeat():
    with cluster.connect(1, user="guest", password="a long random text") as guest:
        for _ in range(5000):
            try:
                guest.execute(STATEMENT)
            except psycopg.Error:
                return
            if time.monotonic() > deadline:
                return


with Cluster(sys.argv[1], nodes=1, memory="256MiB") as cluster, cluster.connect(1) as admin:
    admin.execute("CREATE TABLE salaries (amount int)")
    admin.execute("CREATE USER guest PASSWORD 'a long random text'")
    admin.execute("GRANT SELECT ON salaries TO guest")
    deadline, clients = time.monotonic() + 150, [threading.Thread(target=repeat) for _ in range(8)]
    [client.start() for client in clients]
    [client.join() for client in clients]
    refused = {}
    for sql in (
        "REVOKE SELECT ON salaries FROM guest",
        "ALTER ROLE guest NOLOGIN",
        "TRUNCATE salaries",
        "CREATE TABLE t (a int)",
    ):
        try:
            admin.execute(sql)
        except psycopg.Error as error:
            refused[sql] = error.sqlstate
if refused:
    print(f"BUG: expected the administrator's statements to work, got {refused}")
    sys.exit(1)
print("HOLDS: the administrator's statements worked")
