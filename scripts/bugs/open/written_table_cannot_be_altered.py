"""A transaction can alter the table that it has written.

Trigger: no fault. A block adds a column, fills it and drops the old one, as a migration does, or
dbt when it widens a column of an incremental model. The control commits each step.
Expected: the new column is left, as in PostgreSQL.
Comes: 0A000.
"""

import sys

import psycopg

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE meters AS SELECT 1 AS id")
    try:
        if "--control" not in sys.argv:
            db.execute("BEGIN")
        db.execute("ALTER TABLE meters ADD n bigint")
        db.execute("UPDATE meters SET n = id")
        db.execute("ALTER TABLE meters DROP id")
        db.execute("COMMIT")
    except psycopg.errors.FeatureNotSupported as error:
        print(f"BUG: {error}")
        sys.exit(1)
    assert db.execute("TABLE meters").fetchall() == [(1,)]
print("HOLDS: the column is replaced")
