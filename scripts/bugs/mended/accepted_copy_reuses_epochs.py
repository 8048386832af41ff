"""After `--accept-copy`, a subscriber resumes from an epoch of the other history, and is wrong.

Promise: A feed adds up to exactly the view, or ends with an error.
Trigger: a subscriber has the view at epoch n. The cluster goes back to earlier copies of its
folders. The subscriber keeps trying `AFTER EPOCH n`, until the copy has counted up to n again.
Right: it gets an error, as after `recover`.
Control: the cluster restarts on its own folders.
"""

import sys
from collections import Counter

import psycopg
from _change import CONTROL, ask, copy_stopped, go_back, restart_all, until, verdict

from lab import Cluster


def follow(clause: str) -> tuple[int | None, str | None]:
    """Applies two seconds of a feed. Gives its last epoch, and the code that ended it."""
    last = None
    with cluster.connect(options="-c statement_timeout=2s") as db:
        try:
            with db.cursor().copy(f"COPY (SUBSCRIBE v {clause}) TO STDOUT") as feed:
                for epoch, diff, total in feed.rows():
                    last = int(epoch)
                    mirror[total] += int(diff)
        except psycopg.Error as error:
            return last, error.sqlstate
    return last, None


mirror = Counter()
with Cluster(sys.argv[1]) as cluster:
    with cluster.connect() as db:
        db.execute("CREATE TABLE t (n int)")
        db.execute("CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t")
        db.execute("INSERT INTO t VALUES (1)")
        db.execute("FLUSH")
    copies = copy_stopped(cluster)
    cluster.connect().execute("INSERT INTO t VALUES (10)")
    cluster.connect().execute("FLUSH")
    seen, _ = follow("")
    if CONTROL:
        restart_all(cluster, sys.argv[1])
    else:
        cluster.kill(1, 2, 3)
        go_back(cluster, copies)
    db = cluster.connect()
    until(lambda: db.execute("SELECT current_epoch()").fetchone()[0] > seen)
    db.execute("INSERT INTO t VALUES (100)")
    view = {str(total): 1 for (total,) in ask(db, "TABLE v")}
    _, code = follow(f"AFTER EPOCH {seen}")
found = {total: copies for total, copies in mirror.items() if copies}
is_wrong = found != view if CONTROL else code != "72000"
verdict(
    [f"expected {view} or an error, but the feed adds up to {found}"] * is_wrong, f"{found}, {code}"
)
