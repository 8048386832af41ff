"""Promise: a sink's topic has whole epochs, in order and once, so it adds up to the view.

Trigger: the cluster is stopped and its folders are copied. It runs on, and is later put back to the
copies with `--accept-copy`, as docs/operations.md describes.
Right: the sink is suspended, and sends a reset once it is resumed.
Control: the cluster is only restarted, and not put back.
"""

import signal
import sys
import time

from _kafka import Kafka, replay, until, verdict

import lab

CONTROL = "--control" in sys.argv


def restart(cluster, meanwhile):
    cluster.kill(*cluster.nodes, how=signal.SIGTERM)
    for n, node in cluster.nodes.items():
        meanwhile(n, node)
    for n in cluster.nodes:
        cluster.start(n)
    cluster.wait_whole()
    return cluster.connect()


def put_back(n, node):
    if not CONTROL:
        cluster.swap_disk(n, cluster.folder / f"copy{n}")
        node.flags.append("--accept-copy")


with Kafka() as kafka, lab.Cluster(sys.argv[1]) as cluster:
    kafka.topic("out")
    db = cluster.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY)")
    db.execute("CREATE SINK s FROM t INTO " + kafka.options("out"))
    db.execute("INSERT INTO t VALUES (1)")
    assert until(lambda: len(replay(kafka.read("out"))) == 1, 40)
    db = restart(
        cluster, lambda n, node: lab.sh("cp", "-a", node.data, cluster.folder / f"copy{n}")
    )
    time.sleep(15)
    db.execute("INSERT INTO t VALUES (2)")
    assert until(lambda: len(replay(kafka.read("out"))) == 2, 40)
    (reached,) = db.execute("SELECT current_epoch()").fetchone()

    db = restart(cluster, put_back)
    db.execute("INSERT INTO t VALUES (3)")
    db.execute("DELETE FROM t WHERE id = 1")
    while db.execute("SELECT current_epoch()").fetchone()[0] < reached + 10:
        db.execute("FLUSH")
    db.execute("INSERT INTO t VALUES (4)")
    if not CONTROL:
        assert db.execute("SELECT state FROM system.sinks").fetchone() == ("suspended",)
        db.execute("ALTER SINK s RESUME")
    until(lambda: '{"id": 4}' in replay(kafka.read("out")), 60)
    table = {f'{{"id": {id}}}': 1 for (id,) in db.execute("SELECT id FROM t ORDER BY 1")}
    topic = replay(kafka.read("out"))
    state = db.execute("SELECT state, lag_epochs, error FROM system.sinks").fetchone()

verdict(
    topic != table
    and f"the table has {list(table)}, its topic adds up to {list(topic)}, and the sink is {state}",
    "the topic adds up to the table",
)
