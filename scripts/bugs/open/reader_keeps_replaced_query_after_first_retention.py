"""Promise: a view goes on reading the OLD definition of a view that was replaced or erased.

Trigger: a view joins a stream to another view, and both were created while the stream had no
retention. ALTER TABLE then gives the stream its first retention, a row expires, and the other view
is replaced (case 1) or has a key erased (case 2). The statement succeeds.

Right result: the reader follows the new view, or the statement gets 55000 and changes nothing.

The control declares the same retention in CREATE TABLE, and not by ALTER TABLE.
"""

import sys

from _sql import CONTROL, error_of, rows, run, verdict

from lab import Cluster

OPTIONS = "time_column = 'ts'" + (", retention = '90 days'" if CONTROL else "")
wrong = []
with Cluster(sys.argv[1]) as cluster:
    db = cluster.connect()
    run(
        db,
        f"CREATE TABLE readings (meter int, ts timestamptz, kwh int) WITH ({OPTIONS})",
        "CREATE TABLE prices (meter int PRIMARY KEY, price int)",
        "INSERT INTO prices VALUES (1, 10)",
        "CREATE MATERIALIZED VIEW rates AS SELECT meter, price AS rate FROM prices",
        "CREATE MATERIALIZED VIEW bills AS SELECT meter, rate, sum(kwh) AS kwh"
        " FROM readings JOIN rates USING (meter) GROUP BY 1, 2",
        "CREATE MATERIALIZED VIEW totals AS SELECT meter, sum(kwh) AS total FROM readings GROUP BY 1",
        "CREATE MATERIALIZED VIEW report AS SELECT meter, total, count(*)"
        " FROM readings JOIN totals USING (meter) GROUP BY 1, 2",
        "INSERT INTO readings VALUES (1, now() - interval '1 year', 100), (1, now(), 2)",
    )
    if not CONTROL:
        db.execute("ALTER TABLE readings SET (retention = '90 days')")
    db.execute("FLUSH")
    for statement in (
        "CREATE OR REPLACE MATERIALIZED VIEW rates AS SELECT meter, price * 2 AS rate FROM prices",
        "DELETE FROM totals WHERE meter = 1",
    ):
        error = error_of(db, statement)
        print(statement, "=>", error or "ok")
        if error and not error.startswith("55000"):
            wrong.append(f"{statement} got {error}")
    db.execute("UPDATE prices SET price = 11")
    cluster.kill(1, 2, 3)
    for n in (1, 2, 3):
        cluster.start(n)
    cluster.wait_whole()
    db = cluster.connect(2)
    for column, source, reader in (("rate", "rates", "bills"), ("total", "totals", "report")):
        expected, got = (rows(db, f"SELECT meter, {column} FROM {it}") for it in (source, reader))
        if expected != got:
            wrong.append(
                f"{reader} should have (meter, {column}) {expected} as {source} does, but has {got}"
            )
verdict(wrong, "both readers agree with the views that they read")
