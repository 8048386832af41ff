"""A transaction cannot correct a table again after it has replaced one of its columns.

Trigger: no fault. A block adds a column, fills it, drops the old one and deletes rows, as dbt does
when it widens a column of an incremental model with a `unique_key`. The control commits each step.
Expected: the other row is left, with the new column, as in PostgreSQL.
Comes: 0A000.

Known issue (Writes): A transaction [cannot correct a table again after it has replaced a column]
(`0A000`). That stops dbt when it widens a column of a snapshot, or of a model with a `unique_key`.
Widen the column yourself before dbt runs.
"""

import sys

import psycopg

from lab import Cluster

with Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    db.execute("CREATE TABLE meters AS SELECT generate_series(1, 2) AS id")
    try:
        if "--control" not in sys.argv:
            db.execute("BEGIN")
        db.execute("ALTER TABLE meters ADD n bigint")
        db.execute("UPDATE meters SET n = id")
        db.execute("ALTER TABLE meters DROP id")
        db.execute("DELETE FROM meters WHERE n = 2")
        db.execute("COMMIT")
    except psycopg.errors.FeatureNotSupported as error:
        print(f"BUG: {error}")
        sys.exit(1)
    assert db.execute("TABLE meters").fetchall() == [(1,)]
print("HOLDS: the column is replaced, and the row is deleted")
