"""Each change of a column's type doubles the time and memory that its statements take.

Promise: a column can be widened, within the table's 1,600 columns.
Trigger: one numeric column of a table of one row is widened by a digit, 19 times.
Right: the node stays within its `--memory` of 256 MiB, and the statements take well under 20 s.
Control: it is widened to the same type at once.
"""

import re
import sys
import time
from pathlib import Path

from cases import answer
from lab import Cluster

with Cluster(sys.argv[1], nodes=1, memory="256MiB") as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE t (x numeric(5,1)); INSERT INTO t VALUES (1.5)")
    for digits in [24] if "--control" in sys.argv else range(6, 25):
        db.execute(f"ALTER TABLE t ALTER x TYPE numeric({digits},1)")
        started = time.monotonic()
        found = answer(db, "SELECT x FROM t WHERE x > 0")
        seconds = time.monotonic() - started
        status = Path(f"/proc/{cluster.nodes[1].process.pid}/status").read_text()
        mib = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1024
        print(
            line
            := f"at numeric({digits},1) a read of one row gives {found} in {seconds:.1f} s, with a peak of {mib} MiB"
        )
        if found != "1.5" or seconds > 20 or mib > 256:
            print(f"BUG: expected 1.5 at once and within 256 MiB, but {line}")
            sys.exit(1)
print("HOLDS: the column is read at once")
