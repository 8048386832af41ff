"""A large INSERT that does not fit the disk commits, and leaves its table unreadable for good.

Promise: A write without room gets 53100, and a spool that has committed is finished.
Trigger: one INSERT ... SELECT whose spool fits the disk, though the spool and its rows together do not.
Right: the statement succeeds or gets 53100, and the table's earlier row can be read afterwards.
Control: the same rows in 40 statements, which all fit.
"""

import sys

import psycopg

from lab import Cluster

ROWS = 600_000
NOTE = " || ".join(f"md5((g * {n})::text)" for n in range(1, 11))
step = ROWS // 40 if "--control" in sys.argv else ROWS


def answer(db: psycopg.Connection, statement: str) -> object:
    try:
        result = db.execute(statement)
        return result.fetchone()[0] if result.description else "success"
    except psycopg.Error as error:
        print(f"{statement[:30]}: {error}")
        return error.sqlstate


with Cluster(sys.argv[1], nodes=1, disk="500M") as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE readings (id int, note text)")
    db.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM readings")
    db.execute("INSERT INTO readings VALUES (0, 'saved before')")
    db.execute("SET statement_timeout = '70s'")
    for first in range(0, ROWS, step):
        series = f"generate_series({first + 1}, {first + step})"
        outcome = answer(db, f"INSERT INTO readings SELECT g, {NOTE} FROM {series} g")
        if outcome != "success":
            break
    found = answer(db, "SELECT count(*) FROM readings WHERE id = 0")
    print(cluster.command("status").stdout)
if outcome not in ("success", "53100") or found != 1:
    print(
        "BUG: expected success or 53100, and then the earlier row;"
        f" the INSERT gave {outcome} at its timeout, and the read {found}"
    )
    sys.exit(1)
print(f"HOLDS: the load gave {outcome}, and the earlier row can be read")
