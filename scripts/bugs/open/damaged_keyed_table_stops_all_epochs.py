"""Damage to the only copy of a keyed table stops the epochs of all other tables.

Promise: a sole copy gives XX001 to reads of the damage, and holds nothing else back.
Trigger: on one node, bytes change in the files that have a keyed table's rows. Those rows are then
written again.
Right: an unrelated view shows a new row within 20 s.
Control: no byte changes.

Known issue (Stalls and full disks): Damage to the only copy of a keyed table or of a backlog [stops
all epochs] once one reads it. That of a view with history may stop the views that share its work.
Drop it, or restore a backup.
"""

import contextlib
import sys
import threading
import time

import psycopg
from _keep import CONTROL, ask, run, until, verdict

from lab import Cluster

FILL = "INSERT INTO notes SELECT g, {} FROM generate_series(1, 30000) g"


def restart():
    cluster.kill(1)
    cluster.start(1)
    cluster.wait_whole()


def runs():
    files = cluster.nodes[1].data.glob("replicas/state-*/*/*.runs")
    return [it for it in files if it.stat().st_size > 20_000]


def is_saved():
    return runs() and all((it.parent / "manifest").exists() for it in runs())


def write_again():
    with contextlib.suppress(psycopg.Error):
        again = FILL.format("'z'") + " ON CONFLICT (id) DO UPDATE SET note = excluded.note"
        print(ask(cluster.connect(), again))


with Cluster(sys.argv[1], nodes=1) as cluster:
    run(
        cluster.connect(),
        "CREATE TABLE notes (id int PRIMARY KEY, note text)",
        "CREATE TABLE alarms (id int)",
        "CREATE MATERIALIZED VIEW alarm_count AS SELECT count(*) FROM alarms",
        FILL.format("md5(g::text)"),
        "FLUSH",
    )
    # The first start saves what it replays, and after the second only the files have that.
    restart()
    until(is_saved, 30)
    time.sleep(2)
    restart()
    for path in [] if CONTROL else runs():
        with open(path, "r+b") as file:
            file.seek(path.stat().st_size // 2)
            file.write(b"not what was written")
    threading.Thread(target=write_again, daemon=True).start()
    time.sleep(5)
    run(db := cluster.connect(), "SET statement_timeout = '20s'")
    found = ask(db, "INSERT INTO alarms VALUES (1)") or ask(db, "TABLE alarm_count")
verdict(found != "1" and f"expected 1 from the unrelated view, got {found}", "other tables go on")
