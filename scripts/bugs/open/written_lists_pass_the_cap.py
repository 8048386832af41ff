"""Long lists that are written as '{...}' take a node past its cap.

Promise: --memory is a cap. docs/operations.md admits this exception.
Trigger: eight clients at once each send ANY('{...}') with 60,000 values.
Expected: the answers within 256 MiB, or 53200.
Comes: planning is reserved for by the text's tokens, and the list is one. The control sends the
list as a parameter.
"""

import re
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psycopg

from lab import Cluster

KEYS = list(range(60_000))
QUERY = "SELECT count(*) FROM t WHERE id = ANY({})"


def look_up(db):
    with suppress(psycopg.errors.OutOfMemory):
        if "--control" in sys.argv:
            db.execute(QUERY.format("%s"), [KEYS])
        else:
            db.execute(QUERY.format("'{" + ",".join(map(str, KEYS)) + "}'"))


with Cluster(sys.argv[1], nodes=1, memory="256MiB") as cluster:
    cluster.connect(1).execute("CREATE TABLE t (id int PRIMARY KEY)")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(look_up, [cluster.connect(1) for _ in range(8)]))
    status = Path(f"/proc/{cluster.nodes[1].process.pid}/status").read_text()
    peak_mib = int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) >> 10

if peak_mib > 256:
    print(f"BUG: expected at most 256 MiB, or 53200; got {peak_mib} MiB")
    sys.exit(1)
print(f"HOLDS: the node peaked at {peak_mib} MiB")
