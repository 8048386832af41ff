"""A statement gives PostgreSQL's answer, or 0A000.

Trigger: no fault, only the statements below. Each control is a near statement without the bug.
Expected: what PostgreSQL 15 gives.
Comes: another value or order.
"""

from cases import Case, judge

SETUP = [
    "CREATE TABLE sales (id int PRIMARY KEY, name text, price numeric(6, 2))",
    "CREATE TABLE rates (k numeric PRIMARY KEY, v int)",
    "INSERT INTO sales VALUES (3, 'A', 3)",
    "INSERT INTO rates VALUES (1.0, 0)",
    "CREATE MATERIALIZED VIEW totals AS SELECT sum(price) AS id FROM sales",
]
UPSERT = "ON CONFLICT (k) DO UPDATE SET v = excluded.v"
CASES = [
    Case(
        "key that is an implicit cast",
        "SELECT id + 1.5 FROM sales GROUP BY ROLLUP (id, id::numeric) ORDER BY 1",
        ("id + 1.5", "id::numeric + 1.5"),
        "4.5, NULL, NULL",
    ),
    Case(
        "scale of USING with a view's sum",
        "SELECT id FROM sales JOIN totals USING (id)",
        ("SELECT id", "SELECT totals.id"),
        "3.00",
    ),
    Case(
        "scale of an upsert's key",
        f"INSERT INTO rates VALUES (1.00, 5) {UPSERT}; SELECT * FROM rates WHERE k = 1",
        ("1.00", "1.0"),
        "1.0|5",
    ),
    Case(
        "order of a grouped regclass",
        "SELECT oid::regclass FROM pg_class WHERE relname IN ('sales', 'rates')"
        " GROUP BY 1 ORDER BY 1",
        (" GROUP BY 1", ""),
        "sales, rates",
    ),
    Case(
        "outer regclass beside a series",
        "SELECT (SELECT r FROM generate_series(1, 1)) FROM (SELECT 'sales'::regclass AS r) s",
        ("SELECT r", "SELECT s.r"),
        "sales",
    ),
]
judge(SETUP, CASES)
