"""After a power cut, damage to the last acknowledged write passes for a torn write.

Promise: damage before a finished sync is reported as damage.
Trigger: a cluster of one node loses power just after it has acknowledged a write, and one byte
of that write is changed.
Expected: the row is there, or an error says that something is damaged.
Comes: the write is cut off as unfinished, and the table is read without it.
With --control no byte is changed.
"""

import os
import sys
import time

import psycopg

from lab import Cluster

with Cluster(sys.argv[1], nodes=1, memory="256MiB", disk="1G") as cluster:
    node, db = cluster.nodes[1], cluster.connect(1)
    db.execute("ALTER SYSTEM SET epoch_interval = '1min'")
    db.execute("CREATE TABLE r (note text)")
    for attempt in range(1, 6):
        note = f"reading number {attempt}."
        time.sleep(2)
        db.execute(f"INSERT INTO r VALUES ('{note}')")
        cluster.power_cut(1)
        log = max(node.data.glob("log/*.raftlog"))
        if "--control" not in sys.argv:
            with open(log, "r+b") as opened:
                os.pwrite(opened.fileno(), b"R", log.read_bytes().rindex(note.encode()))
        cluster.start(1)
        time.sleep(3)
        try:
            db = cluster.connect(1)
            db.execute("FLUSH")
            rows = db.execute("SELECT count(*) FROM r").fetchone()[0]
        except psycopg.Error as error:
            print(f"HOLDS: the damage gives {error.sqlstate}")
            sys.exit(0)
        if rows != attempt:
            print(f"BUG: expected {attempt} rows or an error, got {rows} rows")
            sys.exit(1)
print("HOLDS: every row is there")
