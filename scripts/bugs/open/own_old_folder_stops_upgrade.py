"""A node with a damaged disk catches up unaided, also at an upgrade.

Trigger: all three nodes are stopped, as for an upgrade. One then starts on a folder of format 2
that has lost its `identity`. The folder is from the tests' archive: a node cannot tell it from its own.
Expected: 100 rows. Got: that node exits, and the other two answer no query without its vote.
Control: the node starts on an empty folder.
"""

import signal
import sys
import tarfile
import time
from pathlib import Path

import psycopg
import pyarrow as pa

from lab import Cluster

ARCHIVE = Path(__file__).resolve().parents[3] / "crates/tidemark/tests/keeping/format-2.tar.zst"


def count(cluster: Cluster) -> object:
    try:
        with cluster.connect(1) as db:
            db.execute("SET statement_timeout = '45s'")
            return db.execute("SELECT count(*) FROM k").fetchone()
    except psycopg.Error as error:
        return f"{error.sqlstate} {error}"


with Cluster(sys.argv[1]) as cluster:
    with cluster.connect(1) as db:
        db.execute("CREATE TABLE k (n int PRIMARY KEY)")
        db.execute("INSERT INTO k SELECT n FROM generate_series(1, 100) AS n")
    with tarfile.open(fileobj=pa.input_stream(ARCHIVE), mode="r|") as archive:
        archive.extractall(cluster.folder / "old", filter="data")
    old = cluster.folder / "old/127.84.77.3"
    (old / "identity").unlink()
    cluster.kill(1, 2, 3, how=signal.SIGTERM)
    cluster.swap_disk(3, None if "--control" in sys.argv else old)
    for n in cluster.nodes:
        cluster.start(n)
    time.sleep(3)
    got = count(cluster)
if got != (100,):
    print(f"BUG: expected 100 rows, got {got}")
    sys.exit(1)
print("HOLDS: the cluster serves")
