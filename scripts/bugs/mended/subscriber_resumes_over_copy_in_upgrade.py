"""During an upgrade, a subscriber resumes across an accepted copy, and keeps a row that the table lacks.

Promise: a subscription's rows add up to the view, or it ends with an error. The changelog says that
no subscriber goes on across a restore or a copy.
Trigger: the folders are copied before the upgrade. During its trial, with all nodes on this release,
they are put back with `--accept-copy`. The subscriber tries again until its epoch is taken.
Expected: epochs leap only once the upgrade is finished, so `AFTER EPOCH` gets 72000 until then.
A subscriber could resume before the copies were put back, and can again after the upgrade.
Control: the upgrade is finished before the copies are made.
Needs BINARY_0_4.
"""

import sys
import time
from collections import Counter

import psycopg
from _change import CONTROL, ask, copy_stopped, go_back, old_binary, restart_all, until, verdict
from _keep import run
from _upgrade import finish_upgrade

from lab import Cluster


def follow(cluster, rows, after, through):
    """Applies epochs up to the one given, and returns that."""
    tail = "" if after is None else f" AFTER EPOCH {after}"
    db = cluster.connect()
    try:
        with db.cursor().copy(f"COPY (SUBSCRIBE t{tail}) TO STDOUT") as feed:
            for epoch, diff, key in feed.rows():
                rows[key] += int(diff)
                if diff == "0" and int(epoch) >= through:
                    raise StopIteration
    except StopIteration:
        return int(epoch)
    finally:
        db.close()


def flush(db):
    run(db, "FLUSH")
    return db.execute("SELECT current_epoch()").fetchone()[0]


with Cluster(old_binary("BINARY_0_4")) as cluster:
    run(
        cluster.connect(),
        "ALTER SYSTEM SET finish_upgrade_after = '3 days'",
        "CREATE TABLE t (id int PRIMARY KEY)",
        "INSERT INTO t VALUES (1)",
    )
    if CONTROL:
        finish_upgrade(cluster)
    copies = copy_stopped(cluster)
    restart_all(cluster, sys.argv[1])
    db, rows = cluster.connect(), Counter()
    run(db, "INSERT INTO t VALUES (2)")
    at = follow(cluster, rows, None, flush(db) + 20)
    at = follow(cluster, rows, at, flush(db) + 1)
    cluster.kill(*cluster.nodes)
    go_back(cluster, copies)
    db = cluster.connect()
    run(db, "INSERT INTO t VALUES (3)")
    while (now := flush(db)) <= at:
        pass
    try:
        follow(cluster, rows, at, now)
    except psycopg.Error as error:
        assert error.sqlstate == "72000", error
    else:
        verdict([f"the table has 1 and 3, and its subscriber {sorted(+rows)}"], "")
    rows.clear()
    follow(cluster, rows, None, flush(db))
    assert sorted(+rows) == ["1", "3"], rows

    db.execute("ALTER SYSTEM SET finish_upgrade_after = '1 second'")
    assert until(lambda: ask(db, "SELECT current_epoch() > 1e9") == [(True,)], 120)
    # A node hears of the fork with its next heartbeat.
    time.sleep(5)
    rows.clear()
    at = follow(cluster, rows, None, flush(db))
    run(db, "INSERT INTO t VALUES (4)")
    follow(cluster, rows, at, flush(db))
    assert sorted(+rows) == ["1", "3", "4"], rows
verdict([], "the subscriber gets 72000, starts again, and resumes after the upgrade")
