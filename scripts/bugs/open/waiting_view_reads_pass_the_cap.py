"""A node stays within --memory, however many of its clients ask for a large result (M1, M2).

Trigger: 660 clients, of the 682 that may connect, each ask a view for 100 MB and do not read yet.
Expected: their queries wait, or get 53200. Got: each waits on a thread, and the node passes its cap.
Control: they ask the view's stream for the same rows.
"""

import re
import sys
import time
from contextlib import ExitStack, closing
from pathlib import Path

from lab import Cluster

CAP_MIB, CLIENTS = 256, 660
QUERY = b"SELECT body FROM reports" if "--control" in sys.argv else b"SELECT body FROM copied"
with Cluster(sys.argv[1], nodes=1, memory=f"{CAP_MIB}MiB") as cluster, ExitStack() as stack:
    db = stack.enter_context(cluster.connect(1))
    db.execute("CREATE TABLE reports (n int, body text)")
    db.execute("CREATE MATERIALIZED VIEW copied AS SELECT n, body FROM reports")
    for first in range(0, 10_000, 400):
        numbers = f"generate_series({first}, {first + 399}) n"
        db.execute(f"INSERT INTO reports SELECT n, repeat(md5(n::text), 312) FROM {numbers}")
    db.execute("FLUSH")
    clients = [stack.enter_context(closing(cluster.connect(1))) for _ in range(CLIENTS)]
    for client in clients:
        client.pgconn.send_query(QUERY)
    time.sleep(8)
    status = Path(f"/proc/{cluster.nodes[1].process.pid}/status").read_text()
peak = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1024
threads = re.search(r"Threads:\s*(\d+)", status)[1]
if peak > CAP_MIB:
    print(f"BUG: expected at most {CAP_MIB} MiB, got {peak}, with {threads} threads")
    sys.exit(1)
print(f"HOLDS: the peak was {peak} MiB, with {threads} threads")
