"""A query with a dozen LATERAL joins stays within --memory, and its timeout stops it.

Trigger: over tables of one row, 12 `LEFT JOIN LATERAL` each sum the readings before one month. Or
20 each pick one register from a document's list. statement_timeout is 2 s, and the client then leaves.
Expected: a row or an error, and then an idle node within 1GiB. The node is killed at twice its cap.
Control: the same subqueries stand in the select list.
"""

import os
import sys
import time
from pathlib import Path

from _cap import IS_CONTROL, Limit, send

from lab import Cluster

MONTHS = [f"SELECT sum(kwh) FROM readings WHERE day < m.since + {30 * i}" for i in range(12)]
REGISTERS = [
    f"SELECT e ->> 'value' FROM jsonb_array_elements(m.body) e WHERE e ->> 'register' = '{i}'"
    for i in range(20)
]


def query(parts):
    if IS_CONTROL:
        return f"SELECT {', '.join(f'({part})' for part in parts)} FROM meters m"
    joins = (f"LEFT JOIN LATERAL ({part}) p{i} ON true" for i, part in enumerate(parts))
    return f"SELECT * FROM meters m {' '.join(joins)}"


def cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


wrong = []
for name, parts in (("12 months", MONTHS), ("20 registers", REGISTERS)):
    with Cluster(sys.argv[1], nodes=1) as cluster:
        with Limit(cluster, 2048) as limit:
            with cluster.connect() as db:
                db.execute("CREATE TABLE meters (since date, body jsonb)")
                db.execute("CREATE TABLE readings (day date, kwh int)")
                db.execute(
                    """INSERT INTO meters VALUES ('2027-01-01', '[{"register": 1, "value": 5}]')"""
                )
                db.execute("INSERT INTO readings VALUES ('2027-01-02', 5)")
                db.execute("SET statement_timeout = '2s'")
                outcome, began = str(send(db, query(parts)))[:20], time.monotonic()
            while not limit.deaths and time.monotonic() < began + 40:
                time.sleep(0.2)
        if limit.deaths:
            wrong.append(
                f"{name}: {outcome}, and killed at {limit.peak} MiB {time.monotonic() - began:.0f} s later"
            )
            continue
        before = cpu_seconds(cluster.nodes[1].process.pid)
        time.sleep(1)
        cores = cpu_seconds(cluster.nodes[1].process.pid) - before
        if cores > 0.5 or limit.peak > 1024:
            wrong.append(
                f"{name}: {outcome}, {limit.peak} MiB, and {cores:.1f} busy cores 40 s later"
            )
if wrong:
    print(f"BUG: expected an idle node within 1024 MiB; got {'; '.join(wrong)}")
    sys.exit(1)
print("HOLDS: the node stayed within its cap, and is idle")
