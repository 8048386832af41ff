"""A program that worked with the last release keeps working.

Trigger: no fault. Six workers start together. Each sends one query, which makes sure of a table
and then counts itself in another. `--control` sends the two statements apart.
Expected: all succeed, as in the last release, which runs an UPDATE again after a conflict.
Comes: all but one get `40001`. Neither the changelog nor the manual says so.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

import psycopg

from lab import Cluster

STATEMENTS = ["CREATE TABLE IF NOT EXISTS log (line text)", "UPDATE starts SET n = n + 1"]


def start(db: psycopg.Connection) -> str | None:
    try:
        for text in STATEMENTS if "--control" in sys.argv else ["; ".join(STATEMENTS)]:
            db.execute(text)
    except psycopg.Error as error:
        return error.sqlstate
    return None


with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE starts (id int PRIMARY KEY, n int)")
    db.execute("INSERT INTO starts VALUES (1, 0)")
    with ThreadPoolExecutor(6) as pool:
        errors = list(filter(None, pool.map(start, [cluster.connect() for _ in range(6)])))
    counted = db.execute("SELECT n FROM starts").fetchall()
if errors or counted != [(6,)]:
    print(f"BUG: expected 6 starts and no error, got {counted} and {errors}")
    sys.exit(1)
print("HOLDS: every worker has counted itself")
