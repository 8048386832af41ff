"""Promise: CREATE OR REPLACE MATERIALIZED VIEW succeeds and does nothing, though the query is another.

Trigger: the new query names the same tables as the old one, in other places, and the tables have the same
columns. The tables have aliases, or names that differ only in digits or in their schema. This is how one
mends `exports - imports` to `imports - exports`.

Right result: the view equals its new query.

The control drops each view and creates it again.
"""

import sys

from _sql import CONTROL, rows, run, verdict

from lab import Cluster

CASES = {
    "net": (
        "SELECT meter, a.kwh - b.kwh AS kwh FROM {} a JOIN {} b USING (meter)",
        "exports",
        "imports",
    ),
    "gained": ("SELECT meter FROM {} EXCEPT SELECT meter FROM {}", "meters_2025", "meters_2026"),
    "missing": (
        "SELECT meter FROM {} WHERE meter NOT IN (SELECT meter FROM {})",
        "raw.meters",
        "billing.meters",
    ),
}
wrong = []
with Cluster(sys.argv[1]) as cluster:
    db = cluster.connect()
    run(db, "CREATE SCHEMA raw", "CREATE SCHEMA billing")
    for name, (form, first, second) in CASES.items():
        new = form.format(second, first)
        run(
            db,
            *(
                f"CREATE TABLE {table} (meter int PRIMARY KEY, kwh int)"
                for table in (first, second)
            ),
            f"CREATE MATERIALIZED VIEW {name} AS {form.format(first, second)}",
            *([f"DROP MATERIALIZED VIEW {name}"] if CONTROL else []),
            f"CREATE OR REPLACE MATERIALIZED VIEW {name} AS {new}",
            f"INSERT INTO {first} VALUES (1, 3), (2, 0)",
            f"INSERT INTO {second} VALUES (1, 10), (3, 0)",
        )
        expected, got = rows(db, new), rows(db, f"SELECT * FROM {name}")
        if got != expected:
            wrong.append(f"{name}: expected {expected}, got {got}")
verdict(wrong, "each view equals its new query")
