"""A view with a retention can be replaced while none of its rows has expired.

Trigger: no fault. A view with a retention of a week has a reader, and fails on a fresh row. It is
replaced by a query that guards the division. In the control the row is corrected first.
Expected: the replacement succeeds, and the reader has the sound row's 50.
Comes: 55000.
"""

import sys

import psycopg

from lab import Cluster

VIEW = (
    "MATERIALIZED VIEW amps WITH (time_column = 'ts', retention = '7 days') AS"
    " SELECT ts, watts / {} AS amps FROM readings"
)
with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE readings (ts timestamptz, watts int, volts int)")
    db.execute(f"CREATE {VIEW.format('volts')}")
    db.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(amps) FROM amps")
    db.execute("INSERT INTO readings VALUES (now(), 100, 2), (now(), 100, 0)")
    db.execute("FLUSH")
    if "--control" in sys.argv:
        db.execute("DELETE FROM readings WHERE volts = 0")
        db.execute("FLUSH")
    try:
        db.execute(f"CREATE OR REPLACE {VIEW.format('nullif(volts, 0)')}")
    except psycopg.errors.ObjectNotInPrerequisiteState as error:
        print(f"BUG: expected the replacement to succeed, got {error.sqlstate} {error}")
        sys.exit(1)
    assert db.execute("TABLE total").fetchall() == [(50,)]
print("HOLDS: the view is replaced")
