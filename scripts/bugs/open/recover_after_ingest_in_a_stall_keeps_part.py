"""While no epoch commits, waiting to run `recover` costs no unflushed write.

Trigger: seven nodes. While node 1 is down, transactions write to a keyed table and to a stream.
Nodes 2 and 3 are lost, so epochs stand. Producers go on sending to another stream in healthy
regions for 20 s. In the control they send nothing in that time.
Expected: both tables have the same transactions.
Comes: the keyed table keeps those whose region has lost them. The command names that table.
"""

import contextlib
import secrets
import sys
import time

import psycopg

from recovery import recover, seven_nodes

with seven_nodes() as cluster:
    db = cluster.connect(5)
    db.execute("CREATE TABLE bills (id int PRIMARY KEY); CREATE TABLE lines (id int)")
    db.execute("CREATE TABLE feed (note text)")
    db.execute("INSERT INTO bills VALUES (0); INSERT INTO lines VALUES (0)")
    replicas = dict(db.execute("SELECT region_id, replicas FROM system.regions"))
    healthy = []
    for i in range(30):
        db.execute(f"SET write_id = 'meter-{i}:0'; INSERT INTO feed VALUES ('{i}')")
    for note, region in db.execute("SELECT note, _region FROM feed").fetchall():
        if {"1", "2", "3"}.isdisjoint(replicas[region].split(",")):
            healthy.append(f"meter-{note}")
    time.sleep(2)
    cluster.kill(1)
    time.sleep(4)
    for i in range(1, 40):
        db.execute(f"SET write_id = 'clerk-{i}:1'")
        db.execute(f"INSERT INTO bills VALUES ({i}); INSERT INTO lines VALUES ({i})")
    db.execute("FLUSH")
    db.execute("SET statement_timeout = '2s'")
    cluster.kill(2, 3)
    cluster.start(1)
    sent, end = 0, time.monotonic() + 20
    while time.monotonic() < end:
        time.sleep(0.01)
        if "--control" not in sys.argv:
            sent += 1
            with contextlib.suppress(psycopg.Error):
                db.execute(f"SET write_id = '{healthy[sent % len(healthy)]}:{sent}'")
                db.execute("INSERT INTO feed VALUES (%s)", [secrets.token_hex(100_000)])
    recover(cluster)
    counts = "SELECT (SELECT count(*) FROM bills), count(*) FROM lines"
    bills, lines = cluster.connect(5).execute(counts).fetchone()

if bills != lines:
    print(f"BUG: {bills} bills are left, and {lines} lines")
    sys.exit(1)
print(f"HOLDS: {bills} transactions are left, each whole")
