"""A view drops a late change to an expired row, and a suspended view holds no other back (V6, V11).

Trigger: `minutes` has a retention and two readers, of which one is suspended. A row expires, and then
gets a late reading that would divide by zero.
Expected: it is dropped. Got: `minutes` and the running reader fail. Until the reading is deleted, both
readers also count other late readings, for good. They are listed as outdated.
Control: nothing is suspended.
"""

import sys
import time

import psycopg

from lab import Cluster

RETENTION = 4
with Cluster(sys.argv[1]) as cluster, cluster.connect(1) as db:

    def add(time_of_row: object, watts: int, volts: int) -> None:
        db.execute("INSERT INTO readings VALUES (%s, %s, %s)", [time_of_row, watts, volts])
        db.execute("FLUSH")

    db.execute("CREATE TABLE readings (ts timestamptz, watts int, volts int)")
    db.execute(
        f"CREATE MATERIALIZED VIEW minutes WITH (time_column = 'ts', retention = '{RETENTION} s') "
        "AS SELECT ts, sum(watts / volts) AS amps FROM readings GROUP BY ts"
    )
    db.execute("CREATE MATERIALIZED VIEW running AS SELECT sum(amps) AS amps FROM minutes")
    db.execute("CREATE MATERIALIZED VIEW resting AS SELECT ts, amps FROM minutes")
    if "--control" not in sys.argv:
        db.execute("ALTER MATERIALIZED VIEW resting SUSPEND")
    (first,) = db.execute("SELECT now()").fetchone()
    add(first, 1, 1)
    time.sleep(RETENTION + 3)
    (second,) = db.execute("SELECT now()").fetchone()
    add(second, 1, 1)
    add(first, 1, 0)
    try:
        (meanwhile,) = db.execute("SELECT amps FROM running").fetchone()
    except psycopg.errors.DivisionByZero as error:
        meanwhile = error.sqlstate
    time.sleep(RETENTION + 3)
    add(second, 100, 1)
    db.execute("DELETE FROM readings WHERE volts = 0")
    db.execute("ALTER MATERIALIZED VIEW resting RESUME")
    (after,) = db.execute("SELECT amps FROM running").fetchone()
    listed = db.execute("SELECT name FROM system.views WHERE outdated IS NOT NULL").fetchall()
if (meanwhile, after) != (2, 2):
    print(f"BUG: expected 2 throughout, got {meanwhile} and in the end {after}; outdated: {listed}")
    sys.exit(1)
print("HOLDS: the late readings were dropped")
