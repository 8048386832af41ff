"""A node stays within --memory, however many views keep a long text (M1, M2).

Trigger: 100 views keep the text of a view with a retention. One row of 1 MB arrives.
Expected: the row waits, or the views are suspended. Got: the node takes several times its cap.
Control: the view that they read has no retention.
"""

import re
import sys
import time
from pathlib import Path

from lab import Cluster

CAP_MIB, KEEPERS = 256, 100
RETENTION = "" if "--control" in sys.argv else "WITH (time_column = 'ts', retention = '7 days')"
with Cluster(sys.argv[1], nodes=1, memory=f"{CAP_MIB}MiB") as cluster, cluster.connect(1) as db:
    db.execute("CREATE TABLE reports (ts timestamptz, site int, body text)")
    db.execute(f"CREATE MATERIALIZED VIEW recent {RETENTION} AS SELECT * FROM reports")
    with db.transaction():
        for n in range(KEEPERS):
            db.execute(f"CREATE MATERIALIZED VIEW keeper{n} AS SELECT max(body || {n}) FROM recent")
    db.execute("INSERT INTO reports VALUES (now(), 1, repeat('x', 1000000))")
    db.execute("FLUSH")
    time.sleep(5)
    states = db.execute("SELECT state, count(*) FROM system.views GROUP BY 1").fetchall()
    status = Path(f"/proc/{cluster.nodes[1].process.pid}/status").read_text()
    peak = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1024
if peak > CAP_MIB:
    print(f"BUG: expected at most {CAP_MIB} MiB, got {peak}; views: {states}")
    sys.exit(1)
print(f"HOLDS: the peak was {peak} MiB; views: {states}")
