"""After a short pause or cut, a node saves confirmed rows in the wrong table.

Promise: no statement runs against a definition that was replaced before it began.
Trigger: a writer has `search_path = app, public` and inserts into public.t. Its node is frozen or cut off
for under a second, in which CREATE TABLE app.t succeeds elsewhere. Only then is the next INSERT sent.
Right: that INSERT goes to app.t, where its connection's next SELECT finds it, or it fails.
Control: the same without the pause or cut.
"""

import sys
import time

from lab import Cluster

WRITERS, is_control = 4, "--control" in sys.argv
with Cluster(sys.argv[1]) as cluster:
    cluster.connect().execute("CREATE SCHEMA app")
    confirmed = missing = 0
    for number, fault in enumerate(["cut", "pause"] * 3):
        admin = cluster.connect(coordinator := cluster.coordinator())
        node, table = coordinator % 3 + 1, f"t{number}"
        admin.execute(f"CREATE TABLE public.{table} (x int)")
        writers = [cluster.connect(node) for _ in range(WRITERS)]
        for db in writers:
            db.execute("SET search_path = app, public")
            db.execute(f"INSERT INTO {table} VALUES (0)")
        if not is_control:
            cluster.split(node) if fault == "cut" else cluster.pause(node)
        admin.execute(f"CREATE TABLE app.{table} (x int)")
        for db in writers:
            db.pgconn.send_query(f"INSERT INTO {table} VALUES (1)".encode())
        time.sleep(0.05)
        cluster.heal()
        cluster.resume(node)
        saved = 0
        for db in writers:
            while (result := db.pgconn.get_result()) is not None:
                saved += not result.error_field(ord("C"))
        cluster.wait_whole()
        writers[0].execute("FLUSH")
        found, astray = (
            writers[0]
            .execute(f"SELECT (SELECT count(*) FROM {table}), (SELECT sum(x) FROM public.{table})")
            .fetchone()
        )
        print(
            f"{fault}: {saved} confirmed, {found} in {table}, {astray} in the hidden public.{table}"
        )
        confirmed, missing = confirmed + saved, missing + astray
if missing:
    print(
        f"BUG: expected all {confirmed} confirmed rows in app's tables, but {missing} are in public's"
    )
    sys.exit(1)
print(f"HOLDS: all {confirmed} confirmed rows are in the table that their name meant")
