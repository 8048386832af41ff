"""Promise: a migration that first rolls old rows up, and then shortens their retention, loses them for good.

Trigger: one transaction (or one string of statements) has CREATE MATERIALIZED VIEW, and after it
ALTER TABLE ... SET (retention) on the view's stream. Within the transaction the view shows all 365 days.
After COMMIT it has only the last 30, and the table no longer has the rest.

Right result: the view has every row that had not expired when it was created, or the transaction is
refused and the table keeps its rows.

The control sends the same statements without BEGIN and COMMIT.
"""

import sys

from _sql import CONTROL, error_of, rows, run, verdict

from lab import Cluster

wrong = []
with Cluster(sys.argv[1]) as cluster:
    db = cluster.connect()
    for table, retention in (("first", ""), ("shorter", ", retention = '5 years'")):
        run(
            db,
            f"CREATE TABLE {table} (ts timestamptz, kwh int) WITH (time_column = 'ts'{retention})",
            f"INSERT INTO {table} SELECT now() - g * interval '1 day', 1 FROM generate_series(0, 364) g",
            *([] if CONTROL else ["BEGIN"]),
            f"CREATE MATERIALIZED VIEW {table}_daily AS SELECT ts::date AS day, sum(kwh) AS kwh FROM {table} GROUP BY 1",
        )
        total = f"SELECT sum(kwh)::int FROM {table}_daily"
        print("before the ALTER:", rows(db, total))
        error = error_of(db, f"ALTER TABLE {table} SET (retention = '30 days')")
        error = (None if CONTROL else error_of(db, "COMMIT")) or error
        db.execute(f"ALTER TABLE {table} SET (retention = '5 years')")
        kept = rows(db, f"SELECT sum(kwh)::int FROM {table}")
        got = kept if error else rows(db, total)
        if got != [(365,)]:
            wrong.append(
                f"{table} retention: expected 365 kWh in the view, got {got}, and the table has {kept}"
            )
verdict(wrong, "no row was lost")
