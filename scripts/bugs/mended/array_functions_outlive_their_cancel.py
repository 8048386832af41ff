"""A timeout stops a query at once, and a long query holds up no other.

Trigger: `jsonb - text[]` drops 400,000 names from a list of 400,000, under a statement_timeout of
2 s. It is sent on six connections, one after another, and each gets 57014 and closes.
Expected: five seconds later the node is idle, and a small scan answers.
Control: `jsonb ?| text[]` of the same values, which is as slow.
"""

import os
import sys
import time
from pathlib import Path

from _cap import IS_CONTROL, send

from lab import Cluster

QUERY = f"SELECT length((seen {'?|' if IS_CONTROL else '-'} retired)::text) FROM lists"


def cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


with Cluster(sys.argv[1], nodes=1) as cluster:
    db, pid = cluster.connect(), cluster.nodes[1].process.pid
    db.execute("CREATE TABLE numbers AS SELECT generate_series(1, 100000) AS n")
    db.execute("""CREATE TABLE lists AS SELECT to_jsonb(array_agg('M' || i)) AS seen,
        array_agg('R' || i) AS retired FROM generate_series(1, 400000) i""")
    for _ in range(6):
        with cluster.connect() as analyst:
            analyst.execute("SET statement_timeout = '2s'")
            print(send(analyst, QUERY), flush=True)
    time.sleep(5)
    before, began = cpu_seconds(pid), time.monotonic()
    db.execute("SET statement_timeout = '20s'")
    scan = send(db, "SELECT count(DISTINCT n) FROM numbers")
    time.sleep(3)
    cores = (cpu_seconds(pid) - before) / (time.monotonic() - began)
if cores > 0.5 or scan != (100000,):
    print(
        f"BUG: expected an idle node and 100000; got {cores:.1f} busy cores, and {scan} for a small scan"
    )
    sys.exit(1)
print(f"HOLDS: {cores:.1f} busy cores, and the scan answered")
