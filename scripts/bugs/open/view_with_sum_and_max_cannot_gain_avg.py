"""Promise: a view with history and both sum(x) and max(x) cannot gain avg(x) or count(x).

Trigger: the view has a sum and an extreme of one nullable column, as the manual's `by_meter` has.
CREATE OR REPLACE adds avg(kwh) or count(kwh), and gets 53400 "two of its totals have become one".

Right result: it succeeds, and the new column has the history (docs/view-history.md).

The control's views take the maximum of another column.
"""

import sys

from _sql import CONTROL, error_of, rows, run, verdict

from lab import Cluster

OLD = f"meter, sum(kwh), max({'volts' if CONTROL else 'kwh'})"
GAINS = {"a": ("avg(kwh)", 51), "b": ("count(kwh)", 2)}
wrong = []
with Cluster(sys.argv[1], nodes=1) as cluster:
    db = cluster.connect()
    for name, (call, value) in GAINS.items():
        run(
            db,
            f"CREATE TABLE usage_{name} (meter int, ts timestamptz, kwh int, volts int)"
            " WITH (time_column = 'ts', retention = '90 days')",
            f"CREATE MATERIALIZED VIEW {name} AS SELECT {OLD} FROM usage_{name} GROUP BY meter",
            f"INSERT INTO usage_{name} VALUES (17, now() - interval '1 year', 100, 230), (17, now(), 2, 231)",
            "FLUSH",
        )
        error = error_of(
            db,
            f"CREATE OR REPLACE MATERIALIZED VIEW {name} AS"
            f" SELECT {OLD}, {call} AS gained FROM usage_{name} GROUP BY meter",
        )
        got = error or rows(db, f"SELECT gained FROM {name}")
        if got != [(value,)]:
            wrong.append(f"gaining {call}: expected {value}, got {got}")
verdict(wrong, "both columns were gained with their history")
