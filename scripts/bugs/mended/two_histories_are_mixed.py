"""A node that returns with the other history is not stopped, and the two histories are mixed.

Promise: If old copies went on and a node with later writes returns, the group
stops with `its replicas have two histories`, and either side can be kept.
Trigger: a stopped cluster is copied, started, and takes 30 rows. It is put back on the copies with
`--accept-copy`, and takes 10 others. At the next start, node 3 has its own folder again.
Right: every answer is one history, whole and the same on all nodes, or else an error. `status` says why,
and the cluster goes on once that node has an empty folder.
Control: node 3 stays on its copy.
"""

import sys
import time

import psycopg
from _change import CONTROL, ask, copy_stopped, go_back, until, verdict

from lab import Cluster


def write(tag: str, rows: int) -> None:
    for row in range(rows):
        with cluster.connect(1 + row % 2) as db:
            db.execute("INSERT INTO t VALUES (%s)", [tag])
            db.execute("FLUSH")


with Cluster(sys.argv[1]) as cluster:
    with cluster.connect() as db:
        db.execute("CREATE TABLE t (tag text)")
        db.execute("CREATE MATERIALIZED VIEW v AS SELECT tag, count(*) FROM t GROUP BY 1")
    copies = copy_stopped(cluster)
    write("original", 30)
    cluster.kill(1, 2, 3)
    go_back(cluster, copies)
    write("copy", 10)

    cluster.kill(1, 2, 3)
    if not CONTROL:
        cluster.swap_disk(3)
        (cluster.folder / "newer3").rename(cluster.nodes[3].data)
    for n in cluster.nodes:
        cluster.start(n)
    time.sleep(12)

    answers = set()
    for n in cluster.nodes:
        for sql in ("SELECT tag, count(*) FROM t GROUP BY 1 ORDER BY 1", "TABLE v ORDER BY 1"):
            try:
                with cluster.connect(n, options="-c statement_timeout=5s") as db:
                    found = ask(db, sql)
            except psycopg.OperationalError:
                found = "no connection"
            print(f"node {n}: {sql}: {found}")
            if not isinstance(found, str):
                answers.add(tuple(found))
    if not CONTROL:
        assert until(lambda: "two histories" in cluster.command("status").stdout), answers
        cluster.kill(3)
        cluster.swap_disk(3)
        cluster.start(3)
        cluster.wait_whole()
        assert ask(cluster.connect(3), "TABLE v") == [("copy", 10)]
is_one = answers <= {(("original", 30),)} or answers <= {(("copy", 10),)}
fault = f"expected 30 original rows, 10 of the copy, or errors; got {sorted(answers)}"
verdict([] if is_one else [fault], f"one history: {sorted(answers)}")
