"""Promise: accepted SQL means what it does in PostgreSQL.

Trigger and control: as each case lists. Right: PostgreSQL 15's answer, or 0A000.
"""

import sys

from _keep import CONTROL, ask, run, verdict

import lab

UPSERT = "INSERT INTO k VALUES (1, 1), (1, 2) ON CONFLICT (id) DO UPDATE SET v = excluded.v"
CASES = [
    (UPSERT, ("excluded.v", "k.v + excluded.v"), "ERROR 21000"),
]
with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    db, wrong = cluster.connect(), []
    run(
        db,
        "CREATE TABLE t (n int, z float8)",
        "INSERT INTO t VALUES (1, '-0'), (2, '-0'), (3, '-0')",
        "CREATE TABLE k (id int PRIMARY KEY, v int)",
    )
    for text, control, right in CASES:
        got = ask(db, text.replace(*control) if CONTROL else text).split(":")[0]
        wrong += [f"{text[:32]}... gives {got or 'success'}, not {right}"] * (
            got not in (right, "ERROR 0A000")
        )

verdict("; ".join(wrong), "all answers are PostgreSQL's")
