"""Promise: a view whose join has one nullable column as both open ends of a period misses pairs for good.

Trigger: `ON (d IS NULL OR t >= d) AND (d IS NULL OR t <= d)`, and an UPDATE of `d` to or from NULL.
Right: the view equals its query. The control spells the same condition with `=`.
"""

from cases import Case, judge

SETUP = [
    "CREATE TABLE points (t int PRIMARY KEY)",
    "CREATE TABLE rules (id int PRIMARY KEY, d int)",
    "INSERT INTO points VALUES (5), (15), (25)",
    "INSERT INTO rules VALUES (1, 25), (2, NULL)",
    "FLUSH",
]
ON = "(d IS NULL OR t >= d) AND (d IS NULL OR t <= d)"
judge(
    SETUP,
    [
        Case(
            "view",
            f"CREATE MATERIALIZED VIEW v AS SELECT id, t FROM points JOIN rules ON {ON}; "
            "UPDATE rules SET d = NULL WHERE id = 1; FLUSH; UPDATE rules SET d = 15 WHERE id = 2; FLUSH; "
            "SELECT * FROM v ORDER BY 1, 2",
            (ON, "d IS NULL OR t = d"),
            "1|5, 1|15, 1|25, 2|15",
        ),
    ],
)
