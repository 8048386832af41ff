"""Promise: a sink's topic adds up to its view, and a trial cluster cannot disturb the real topic.

Trigger: a cluster is cloned from copied folders with `--accept-copy` (docs/operations.md), and the
clone is tried out while the original is stopped. Then the clone is thrown away and the original starts.
Right: the clone's sink is suspended. If an operator resumes it, the original later sends a reset.
Control: the clone is never started.
"""

import shutil
import signal
import sys

from _kafka import Kafka, replay, until, verdict

import lab

with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1) as cluster:
    kafka.topic("out")
    db, node = cluster.connect(), cluster.nodes[1]
    db.execute("CREATE TABLE t (id int PRIMARY KEY)")
    db.execute("CREATE SINK s FROM t INTO " + kafka.options("out"))
    db.execute("INSERT INTO t VALUES (1)")
    assert until(lambda: len(replay(kafka.read("out"))) == 1, 40)
    cluster.kill(1, how=signal.SIGTERM)

    if "--control" not in sys.argv:
        original, node.data = node.data, node.folder / "clone"
        lab.sh("cp", "-a", original, node.data)
        node.flags.append("--accept-copy")
        cluster.start(1)
        cluster.wait_whole()
        db = cluster.connect()
        db.execute("DELETE FROM t")
        db.execute("INSERT INTO t VALUES (666)")
        db.execute("FLUSH")
        assert db.execute("SELECT state FROM system.sinks").fetchone() == ("suspended",)
        assert replay(kafka.read("out")) == {'{"id": 1}': 1}
        db.execute("ALTER SINK s RESUME")
        assert until(lambda: replay(kafka.read("out")) == {'{"id": 666}': 1}, 60)
        cluster.kill(1, how=signal.SIGTERM)
        shutil.rmtree(node.data)
        node.data = original
        node.flags.pop()

    cluster.start(1)
    cluster.wait_whole()
    db = cluster.connect()
    db.execute("INSERT INTO t VALUES (2)")
    until(lambda: '{"id": 2}' in replay(kafka.read("out")), 60)
    table = {f'{{"id": {id}}}': 1 for (id,) in db.execute("SELECT id FROM t ORDER BY 1")}
    topic = replay(kafka.read("out"))
    state = db.execute("SELECT state, lag_epochs, error FROM system.sinks").fetchone()

verdict(
    topic != table
    and f"the original has {list(table)}, its topic adds up to {list(topic)}, and the sink is {state}",
    "the topic adds up to the original's table",
)
