"""On one node, damage in one view's state stops every epoch, and no client is told why.

Promise: A sole copy gives XX001 to reads of the damage, and a failing view holds no other back.
Trigger: one byte in the middle of each large file of view state changes. Only the view `big` has
state of that size. Its stream then gets rows for the same groups.
Right: an unrelated keyed table still takes a write, and an unrelated view shows a new row, within 30 s.
Control: no byte changes.
"""

import sys
import time

import psycopg

from lab import Cluster

ROWS = 800_000


def answer(db: psycopg.Connection, statement: str) -> object:
    try:
        result = db.execute(statement)
        return result.fetchone()[0] if result.description else "success"
    except psycopg.Error as error:
        print(f"{statement[:40]}: {error}")
        return error.sqlstate


with Cluster(sys.argv[1], nodes=1, memory="512MiB") as cluster:
    data = cluster.nodes[1].data
    with cluster.connect() as db:
        db.execute("CREATE TABLE readings (id int, note text)")
        db.execute("CREATE MATERIALIZED VIEW big AS SELECT id, max(note) FROM readings GROUP BY 1")
        db.execute("CREATE TABLE sites (id int PRIMARY KEY)")
        db.execute("CREATE TABLE alarms (id int)")
        db.execute("CREATE MATERIALIZED VIEW alarm_count AS SELECT count(*) FROM alarms")
        for first in range(0, ROWS, 20_000):
            db.execute(
                "INSERT INTO readings SELECT g, md5(g::text) || md5((-g)::text)"
                f" FROM generate_series({first + 1}, {first + 20_000}) g"
            )
            db.execute("FLUSH")
        time.sleep(80)  # for a checkpoint of each partition
        files = [it for it in data.glob("replicas/state-*/*/*.runs") if it.stat().st_size > 1 << 20]
        assert files, "no view state is on disk"
        for path in [] if "--control" in sys.argv else files:
            with open(path, "r+b") as file:
                file.seek(path.stat().st_size // 2)
                byte = file.read(1)
                file.seek(-1, 1)
                file.write(bytes([byte[0] ^ 255]))
        db.execute("SET statement_timeout = '30s'")
        db.execute(f"INSERT INTO readings SELECT g, 'z' FROM generate_series(1, {ROWS}, 20) g")
        time.sleep(2)
    with cluster.connect() as db:
        db.execute("SET statement_timeout = '30s'")
        db.execute("INSERT INTO alarms VALUES (1)")
        found = [
            answer(db, it) for it in ("SELECT * FROM alarm_count", "INSERT INTO sites VALUES (1)")
        ]
    print(cluster.command("status").stdout)
if found != [1, "success"]:
    print(
        f"BUG: expected the unrelated view to give 1 and the unrelated write to succeed, got {found}"
    )
    sys.exit(1)
print("HOLDS: unrelated tables and views go on")
