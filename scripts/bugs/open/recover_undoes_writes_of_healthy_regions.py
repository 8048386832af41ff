"""Confirmed data is never lost: `recover` may lose
what only lost nodes had.

Trigger: seven nodes. Node 5 is cut off for some seconds, in which a stream gets rows. Nodes 6
and 7 are then lost, which strands two regions. The meta group and the partition keep their
majorities, so epochs go on. Clients go on changing other tables through healthy regions, and
read the results. Then `recover` is run. In the control node 5 is not cut off.
Expected: the stream may lack rows. The other tables are as they were read, since no lost node
had any part in that.
Comes: the UPDATE and the DELETE are undone, the table that was made anew with its rows is
empty, and of several confirmed inserts of one key, each sent after the last had returned, an
older one may win.
"""

import itertools
import sys
import time

import psycopg

from lab import Cluster

producers = itertools.count()


def write(cluster, sql):
    """Tries under one name after another, until one's region has a leader. Each statement is harmless to repeat."""
    for _ in range(10):
        with cluster.connect() as db:
            db.execute(f"SET statement_timeout = '2s'; SET write_id = 'clerk-{next(producers)}:1'")
            try:
                return db.execute(sql)
            except psycopg.Error as error:
                print(sql[:30], error.sqlstate, flush=True)
    sys.exit(f"the harness could not save {sql}")


def read(cluster):
    with cluster.connect() as db:
        return {
            t: sorted(db.execute(f"SELECT * FROM {t}")) for t in ("accounts", "latest", "prices")
        }


with Cluster(
    sys.argv[1], nodes=7, memory="256MiB", init=("--partitions", "1", "--regions", "7")
) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE readings (n int)")
    db.execute("CREATE TABLE accounts (id int PRIMARY KEY, v int)")
    db.execute("CREATE TABLE latest (id int PRIMARY KEY, v int)")
    db.execute("INSERT INTO accounts VALUES (1, 0), (2, 0)")
    time.sleep(2)
    if "--control" not in sys.argv:
        cluster.split(5)
    time.sleep(3)
    for n in range(40):
        db.execute(f"SET write_id = 'meter-{n}:1'")
        db.execute("INSERT INTO readings VALUES (1)")
    db.execute("FLUSH")
    time.sleep(1)
    cluster.kill(6, 7)
    cluster.heal()
    time.sleep(5)
    write(
        cluster,
        "BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE accounts SET v = 7 WHERE id = 1; COMMIT",
    )
    write(
        cluster, "BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM accounts WHERE id = 2; COMMIT"
    )
    for v in range(1, 7):
        write(cluster, f"INSERT INTO latest VALUES (1, {v})")
    write(
        cluster,
        "BEGIN; CREATE TABLE prices (id int PRIMARY KEY, v int); INSERT INTO prices VALUES (1, 5); COMMIT",
    )
    before = read(cluster)
    done = cluster.command("recover", "--accept-data-loss")
    print(done.stdout + done.stderr, end="")
    assert done.returncode == 0
    after = read(cluster)
if after != before:
    print(f"BUG: expected {before}, as confirmed and read after the loss, got {after}")
    sys.exit(1)
print("HOLDS: writes that were confirmed after the loss stay")
