"""Promise: `isfinite(ts) AND extract(...)` fails on the infinite rows that isfinite rules out.

Trigger: docs/types.md says that extract and a cast to time fail on infinity, "so test isfinite first".
One infinite row fails a query, UPDATE or DELETE that does so by AND or OR, and a view that does so by FILTER.
The same goes for a float NaN that is tested before a cast to numeric.
Right: PostgreSQL's rows. The control reads a table without the infinite row.
"""

from cases import Case, judge

ROWS = "(1, '2024-01-01Z', 1), (3, '2025-01-01Z', 3)"
SETUP = [
    "CREATE TABLE open (id int PRIMARY KEY, ends timestamptz, kw float8)",
    "CREATE TABLE closed (id int PRIMARY KEY, ends timestamptz, kw float8)",
    "CREATE TABLE asked (id int PRIMARY KEY)",
    f"INSERT INTO open VALUES {ROWS}, (2, 'infinity', 'NaN')",
    "INSERT INTO open SELECT g, '2030-01-01 12:00Z', 0 FROM generate_series(10, 400) g",
    f"INSERT INTO closed VALUES {ROWS}",
    "INSERT INTO closed SELECT g, '2030-01-01 12:00Z', 0 FROM generate_series(10, 400) g",
    "INSERT INTO asked VALUES (1)",
    "FLUSH",
]
FINITE = ("open", "closed")
YEAR = "extract(year FROM ends)"
judge(
    SETUP,
    [
        Case("AND", f"SELECT id FROM open WHERE isfinite(ends) AND {YEAR} = 2024", FINITE, "1"),
        Case(
            "cast to time",
            "SELECT count(*) FROM open WHERE isfinite(ends) AND ends::time < '06:00'",
            FINITE,
            "2",
        ),
        Case(
            "NaN",
            "SELECT id FROM open WHERE kw <> 'NaN' AND round(kw::numeric, 1) > 2",
            FINITE,
            "3",
        ),
        Case(
            "view with FILTER",
            f"CREATE MATERIALIZED VIEW years AS SELECT count(DISTINCT {YEAR}) FILTER (WHERE isfinite(ends))"
            " FROM open; SELECT * FROM years",
            FINITE,
            "3",
        ),
        Case(
            "view with a subquery for another key",
            f"CREATE MATERIALIZED VIEW year AS SELECT (SELECT {YEAR} FROM open WHERE id = asked.id)"
            " FROM asked; SELECT * FROM year",
            FINITE,
            "2024",
        ),
        Case(
            "DELETE",
            f"DELETE FROM open WHERE isfinite(ends) AND {YEAR} = 2025 RETURNING id",
            FINITE,
            "3",
        ),
    ],
)
