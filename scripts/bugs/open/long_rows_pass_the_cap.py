"""Rows of 30 MB take a node of 256 MiB past its cap.

Promise: --memory is a cap. docs/operations.md admits this exception.
Trigger: eight inserts of one text of 30 MB each, into a stream whose view keeps it.
Expected: the rows within 256 MiB, or 53200.
Comes: an epoch cannot refuse a row that is saved, and holds it many times over. The control's rows
have 3 MB.
"""

import re
import sys
from contextlib import suppress
from pathlib import Path

import psycopg

from lab import Cluster

ROW_BYTES = 3_000_000 if "--control" in sys.argv else 30_000_000

with Cluster(sys.argv[1], nodes=1, memory="256MiB") as cluster:
    db = cluster.connect(1)
    db.execute("CREATE TABLE s (n int, x text)")
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT n, x FROM s")
    with suppress(psycopg.errors.OutOfMemory):
        for number in range(8):
            db.execute("INSERT INTO s VALUES (%s, %s)", [number, "x" * ROW_BYTES])
    db.execute("FLUSH")
    status = Path(f"/proc/{cluster.nodes[1].process.pid}/status").read_text()
    peak_mib = int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) >> 10

if peak_mib > 256:
    print(f"BUG: expected at most 256 MiB, or 53200; got {peak_mib} MiB")
    sys.exit(1)
print(f"HOLDS: the node peaked at {peak_mib} MiB")
