"""A new cluster is empty, and a folder of another cluster is refused.

Trigger: `init` on three nodes, of which the first has another cluster's folder of format 2 without
its `identity`. In the control all three are empty.
Expected: a refusal, or a cluster without tables.
Comes: it serves the other cluster's tables.
"""

import sys
import tarfile
import time
from pathlib import Path

import pyarrow as pa

from cases import answer
from lab import Cluster

ARCHIVE = Path(__file__).resolve().parents[3] / "crates/tidemark/tests/keeping/format-2.tar.zst"
with Cluster(sys.argv[1]) as cluster:
    with tarfile.open(fileobj=pa.input_stream(ARCHIVE), mode="r|") as archive:
        archive.extractall(cluster.folder / "old", filter="data")
    old = cluster.folder / "old/127.84.77.1"
    (old / "identity").unlink()
    cluster.kill(1, 2, 3)
    for n in cluster.nodes:
        cluster.swap_disk(n, old if n == 1 and "--control" not in sys.argv else None)
        cluster.start(n)
    time.sleep(2)
    done = cluster.command("init", "--nodes", 3, "--regions", 2, "--partitions", 2)
    if done.returncode:
        print(f"HOLDS: {done.stderr}")
        sys.exit()
    with cluster.connect() as db:
        db.execute("SET statement_timeout = '15s'")
        found = answer(db, "SELECT count(*) || ' rows' FROM events")

if found != "42P01":
    print(f"BUG: expected no table `events` in the new cluster, got {found}")
    sys.exit(1)
print("HOLDS: the new cluster is empty")
