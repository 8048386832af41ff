"""After DROP COLUMN or DROP NOT NULL of a NOT NULL uuid, time or array, the table takes no row again.

Promise: DROP COLUMN and DROP NOT NULL work.
Trigger: the column was created NOT NULL, and has one of those types.
Right: later INSERT, COPY and UPDATE succeed, as in PostgreSQL.
Control: the column is created without NOT NULL.
"""

import sys

from _keep import CONTROL, ask, run, verdict

from lab import Cluster

TYPES = {"uuid": "gen_random_uuid()", "time": "'10:00'", "int[]": "'{1}'", "text[]": "'{a}'"}

wrong = []
with Cluster(sys.argv[1], nodes=1) as cluster:
    db = cluster.connect()
    for kind, value in TYPES.items():
        for key in ["", "PRIMARY KEY"]:
            for change in ["DROP COLUMN x", "ALTER COLUMN x DROP NOT NULL"]:
                run(
                    db,
                    "DROP TABLE IF EXISTS t",
                    f"CREATE TABLE t (id int {key}, n int, x {kind} {'' if CONTROL else 'NOT NULL'})",
                    f"INSERT INTO t VALUES (1, 1, {value})",
                    f"ALTER TABLE t {change}",
                )
                said = (
                    ask(db, "INSERT INTO t (id, n) VALUES (2, 2)"),
                    ask(db, "UPDATE t SET n = n + 1"),
                )
                if ask(db, "SELECT sum(n) FROM t") != "5":
                    print(kind, key, change, said)
                    wrong.append(said[0])
verdict(
    wrong
    and f"expected writes to succeed; {len(wrong)} of 16 tables refuse all, as with {wrong[0]}",
    "all 16 tables take writes",
)
