"""V4, V6: a suspended view holds no other back, and a view without history can be replaced.

Trigger: two views read one with a retention of a year, in which nothing has expired. One is suspended, and a row waits for it.
Expected: the other, which runs and has no backlog, can be replaced. Got: 55000, for expired rows that do not exist.
Control: the first is not suspended.
"""

import sys
import time

import psycopg

from lab import Cluster

with Cluster(sys.argv[1]) as cluster, cluster.connect(1) as db:
    db.execute("CREATE TABLE readings (ts timestamptz, kwh int)")
    db.execute("""CREATE MATERIALIZED VIEW recent WITH (time_column = 'ts', retention = '365 days')
        AS SELECT ts, kwh FROM readings""")
    db.execute(
        "CREATE MATERIALIZED VIEW ranked AS SELECT ts, rank() OVER (PARTITION BY kwh ORDER BY ts) FROM recent"
    )
    db.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(kwh) FROM recent")
    time.sleep(14)  # The cohorts are merged.
    if "--control" not in sys.argv:
        db.execute("ALTER MATERIALIZED VIEW ranked SUSPEND")
    db.execute("INSERT INTO readings VALUES (now(), 1)")
    db.execute("FLUSH")
    views = db.execute("SELECT name, state, backlog_rows FROM system.views").fetchall()
    try:
        db.execute("CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(2 * kwh) FROM recent")
    except psycopg.errors.ObjectNotInPrerequisiteState as error:
        print(f"BUG: expected the replacement, got 55000: {error}; views: {views}")
        sys.exit(1)
print(f"HOLDS: replaced; views: {views}")
