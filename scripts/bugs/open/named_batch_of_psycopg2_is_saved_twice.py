"""Promise: a named write that is sent again counts once.

Trigger: psycopg2, with autocommit on, sends a plain `SET write_id` and an `executemany` of 30 rows, and repeats both.
Right: 30 rows, or a refusal and no row twice. docs/promises.md admits that only the first part of a split batch is named.
Control: SET LOCAL, with autocommit off.
"""

import contextlib
import sys

import psycopg2
from _keep import CONTROL, ask, run, verdict

import lab

with lab.Cluster(sys.argv[1], nodes=1) as cluster:
    run(db := cluster.connect(), "CREATE TABLE t (n int)")
    for _ in range(2):
        with (
            contextlib.closing(psycopg2.connect(cluster.url())) as client,
            contextlib.suppress(psycopg2.DatabaseError),
        ):
            client.autocommit = not CONTROL
            (cursor := client.cursor()).execute(f"SET {'LOCAL' * CONTROL} write_id = 'job:1'")
            cursor.executemany("INSERT INTO t VALUES (%s)", [(n,) for n in range(30)])
            client.commit()
    run(db, "FLUSH")
    rows, different = ask(db, "SELECT count(*), count(DISTINCT n) FROM t").split("|")

verdict(
    rows != different and f"a named batch of {different} rows and its repeat gave {rows}",
    f"{rows} rows, none twice",
)
