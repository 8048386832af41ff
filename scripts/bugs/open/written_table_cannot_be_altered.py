"""A transaction can use the table that it has altered.

Trigger: no fault. A block adds a column and fills it, as a migration does, or dbt when an
incremental model or a snapshot gains a column. The control commits between the two.
Expected: the column is filled, as in PostgreSQL.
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
        for sql in ("ALTER TABLE meters ADD n int", "UPDATE meters SET n = id", "COMMIT"):
            db.execute(sql)
    except psycopg.errors.FeatureNotSupported as error:
        print(f"BUG: {error}")
        sys.exit(1)
    assert db.execute("TABLE meters").fetchall() == [(1, 1)]
print("HOLDS: the column is filled")
