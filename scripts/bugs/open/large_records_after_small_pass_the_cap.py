"""Promise: `--memory` caps a node's resident memory.

Trigger: a topic has 200 short records, and then 1,500 of 950 kB that compress well. All
its batches are within Kafka's default of 1 MB, also when decompressed. The long field fills no column.
Right: a node of 512 MiB stays under that.
Control: the short records are left out.
"""

import json
import sys
from pathlib import Path

from _kafka import Kafka, caught_up, verdict

import lab

with Kafka() as kafka, lab.Cluster(sys.argv[1], nodes=1, memory="512MiB") as cluster:
    kafka.topic("in")
    if "--control" not in sys.argv:
        kafka.send("in", [{"id": id} for id in range(200)])
    samples = json.dumps([0.0] * 190_000)
    for _ in range(3):
        kafka.send(
            "in",
            (f'{{"id": {id}, "samples": {samples}}}' for id in range(500)),
            {"compression.type": "zstd"},
        )
    db = cluster.connect()
    db.execute("CREATE TABLE t (id int)")
    db.execute("CREATE SOURCE s INTO t FROM " + kafka.options("in"))
    assert caught_up(db, "s", 100)
    lines = Path(f"/proc/{cluster.nodes[1].process.pid}/status").read_text().splitlines()
    peak = next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) >> 10

verdict(peak > 512 and f"a node with --memory 512MiB took {peak} MiB", f"it took {peak} MiB")
