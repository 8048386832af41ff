"""A backup of a wide table takes a node past --memory.

Promise: a node encodes its files out of its memory for queries.
Trigger: a plain `backup` of 24,000 rows of 1,200 doubles, on a node with 512 MiB.
Right: the node's resident memory stays within 512 MiB.
Control: the same values, as twelve times the rows with 100 columns.
"""

import random
import sys
import time
from pathlib import Path

from _keep import CONTROL, run, tool, verdict

from lab import Cluster

COLUMNS, ROWS = (100, 12_000) if CONTROL else (1200, 1000)

with Cluster(sys.argv[1], nodes=1, memory="512MiB") as cluster:
    status = Path(f"/proc/{cluster.nodes[1].process.pid}/status")

    def peak():
        return int(status.read_text().split("VmHWM:")[1].split()[0]) >> 10

    run(
        cluster.connect(),
        f"CREATE TABLE wide ({', '.join(f'c{n} float8' for n in range(COLUMNS))})",
    )
    text = "".join(
        "\t".join(str(random.randrange(10**6)) for _ in range(COLUMNS)) + "\n" for _ in range(ROWS)
    )
    for _ in range(24):
        with cluster.connect() as db, db.cursor().copy("COPY wide FROM STDIN") as copy:
            copy.write(text)
    time.sleep(2)
    before = peak()
    assert before <= 512, f"the load took {before} MiB"
    tool(cluster, "backup", cluster.folder / "place")
    after = peak()
verdict(
    after > 512
    and f"expected at most 512 MiB; the peak was {before} before the backup, and {after} in it",
    f"the peak was {after} MiB",
)
