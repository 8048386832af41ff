"""A write with RETURNING gets 57014, and is saved all the same.

Promise: any code but 40003 means that this try was not saved.
Trigger: a lone INSERT, UPDATE or DELETE with RETURNING is cancelled, or passes `statement_timeout`,
while its rows are still going out to the client.
Right: it succeeds, gets 40003, or has changed nothing. PostgreSQL rolls it back.
Control: the same statements and the same interruptions, between BEGIN and COMMIT.
"""

import select
import sys
import time

from lab import Cluster

ROWS, TIMEOUT = 100_000, 10
FILL = f"SELECT g, 0, repeat('x', 150) FROM generate_series(1, {ROWS}) g"
CASES = [
    ("cancel", "stream", f"INSERT INTO stream {FILL} RETURNING *"),
    ("cancel", "keyed", "UPDATE keyed SET v = v + 1 RETURNING *"),
    ("timeout", "keyed", "DELETE FROM keyed RETURNING *"),
]


def interrupted(cluster, how, write):
    """The write's code, or None if it has succeeded."""
    with cluster.connect(1) as db:
        if how == "timeout":
            db.execute(f"SET statement_timeout = '{TIMEOUT}s'")
        if "--control" in sys.argv:
            db.execute("BEGIN")
        started, code = time.monotonic(), None
        db.pgconn.send_query(write.encode())
        select.select([db.pgconn.socket], [], [], 60)  # Its first rows have come.
        if how == "cancel":
            db.cancel_safe()
        time.sleep(1 if how == "cancel" else max(0, started + TIMEOUT + 1 - time.monotonic()))
        while (result := db.pgconn.get_result()) is not None:
            code = result.error_field(ord("C")) or code
        if "--control" in sys.argv:
            db.execute("COMMIT")
        return code and code.decode()


with Cluster(sys.argv[1], memory="2GiB") as cluster, cluster.connect(2) as admin:
    admin.execute("CREATE TABLE stream (id int, v int, note text)")
    admin.execute("CREATE TABLE keyed (id int PRIMARY KEY, v int, note text)")
    admin.execute(f"INSERT INTO keyed {FILL}")
    wrong = []
    for how, table, write in CASES:
        read = f"SELECT count(*), sum(v) FROM {table}"
        before, code = admin.execute(read).fetchone(), interrupted(cluster, how, write)
        admin.execute("FLUSH")
        after = admin.execute(read).fetchone()
        print(
            line
            := f"{write.split()[0]} got {code} by {how}, and {table} went from {before} to {after}"
        )
        if code not in (None, "40003") and before != after:
            wrong.append(line)
if wrong:
    print(f"BUG: expected 40003 or no change: {'; '.join(wrong)}")
    sys.exit(1)
print("HOLDS: no write that was said to have failed has changed a table")
