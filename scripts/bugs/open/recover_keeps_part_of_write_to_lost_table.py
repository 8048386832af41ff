"""After `recover` a write is there whole or is gone with its name, unless its tables are named.

Trigger: seven nodes. While node 1 is down, a table is created and a column is added, and named
transactions write to those and to an older table. Then all nodes stop, and nodes 2 and 3 never
return. In the control nodes 4 to 7 go on running.
Expected: once the operator has made the definitions again and the client has resent everything, all
is there.
Comes: the transactions stay without the new table's rows and the new column's values. They keep
their names, so that they cannot be sent again, and the command names no table.
"""

import collections
import sys
import time

import psycopg

from lab import Cluster

DEFINE = [
    "CREATE TABLE IF NOT EXISTS lines (id int)",
    "ALTER TABLE readings ADD COLUMN IF NOT EXISTS kw int",
]


def send():
    errors = collections.Counter()
    for sql in DEFINE:
        db.execute(sql)
    for i in range(20):
        for name, sql in [
            ("bill", f"INSERT INTO bills VALUES ({i}); INSERT INTO lines VALUES ({i})"),
            ("meter", f"INSERT INTO readings VALUES ({i}, 1)"),
        ]:
            db.execute(f"SET write_id = '{name}-{i}:1'")
            try:
                db.execute(sql)
            except psycopg.Error as error:
                errors[error.sqlstate] += 1
    return dict(errors)


with Cluster(
    sys.argv[1], nodes=7, memory="256MiB", init=("--partitions", "7", "--regions", "7")
) as cluster:
    db = cluster.connect(5)
    db.execute("CREATE TABLE bills (id int); CREATE TABLE readings (id int)")
    time.sleep(2)
    cluster.kill(1)
    time.sleep(4)
    assert not send()
    db.execute("FLUSH")
    time.sleep(1)
    restarted = [] if "--control" in sys.argv else [4, 5, 6, 7]
    cluster.kill(2, 3, *restarted)
    for n in [1, *restarted]:
        cluster.start(n)
    time.sleep(5)
    done = cluster.command("recover", "--accept-data-loss")
    print(done.stdout + done.stderr, end="")
    assert done.returncode == 0
    db = cluster.connect(5)
    errors = send()
    db.execute("FLUSH")
    got = db.execute(
        "SELECT (SELECT count(*) FROM bills), (SELECT count(*) FROM lines), count(*), count(kw) "
        "FROM readings"
    ).fetchone()

if got != (20, 20, 20, 20):
    print(f"BUG: expected 20 bills, lines, readings and values, got {got} and errors {errors}")
    sys.exit(1)
print("HOLDS: all writes are whole")
