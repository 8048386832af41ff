"""A read that waits for a large transaction fails as soon as its view is replaced.

Promise: A read of a view waits for up to a minute while a spooled transaction is applied. V4: a replacement is one step.
Trigger: no fault. A SELECT waits for such a transaction, and CREATE OR REPLACE of its view ends meanwhile.
Right result: the SELECT gives the old or the new view's row.
The control leaves the replacement out.
"""

import sys
import threading
import time

import psycopg

import lab

ROWS, ROUNDS, failures = 1_200_000, 4, []


def beside(cluster, sql):
    def send():
        with cluster.connect() as db:
            db.execute(sql)

    (thread := threading.Thread(target=send, daemon=True)).start()
    return thread


with lab.Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    for n in range(ROUNDS):
        db.execute(f"CREATE TABLE t{n} (id int PRIMARY KEY)")
        db.execute(f"CREATE MATERIALIZED VIEW v{n} AS SELECT count(*) AS n FROM t{n}")
        threads = [beside(cluster, f"INSERT INTO t{n} SELECT generate_series(1, {ROWS})")]
        while threads[0].is_alive() and db.execute(
            f"SELECT state FROM system.views WHERE name = 'v{n}'"
        ).fetchone() == ("running",):
            time.sleep(0.005)
        if "--control" not in sys.argv:
            threads.append(
                beside(
                    cluster,
                    f"CREATE OR REPLACE MATERIALIZED VIEW v{n} AS SELECT count(*) AS n FROM t{n} WHERE id > 0",
                )
            )
        began = time.monotonic()
        try:
            assert db.execute(f"SELECT n FROM v{n}").fetchall() == [(ROWS,)]
        except psycopg.Error as error:
            if (seconds := time.monotonic() - began) < 55:
                failures.append(f"{error.sqlstate} after {seconds:.1f} s")
        for it in threads:
            it.join(60)
        db.execute(f"DROP TABLE t{n} CASCADE")
if failures:
    print(
        f"BUG: expected each of {ROUNDS} reads to wait and give {ROWS}, but got {', '.join(failures)}"
    )
    sys.exit(1)
print("HOLDS: each read waited, and gave the whole transaction")
