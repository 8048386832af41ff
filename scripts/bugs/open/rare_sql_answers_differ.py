"""A statement gives PostgreSQL's answer, or 0A000.

Trigger: no fault, only the statements below. Each control is a near statement without the bug.
Expected: what PostgreSQL 15 gives.
Comes: another value or order, or success where it gives an error.
"""

from cases import Case, judge

SETUP = [
    "CREATE TABLE sales (id int PRIMARY KEY, name text, price numeric(6, 2))",
    "CREATE TABLE rates (k numeric PRIMARY KEY, v int)",
    "INSERT INTO sales VALUES (3, 'A', 3)",
    "INSERT INTO rates VALUES (1.0, 0)",
]
UPSERT = "ON CONFLICT (k) DO UPDATE SET v = excluded.v"
LISTED = "SELECT n, lag(n) OVER () AS last FROM (VALUES (2), (3), (1)) v (n)"
CASES = [
    Case(
        "order under nested WITH",
        f"WITH w AS (SELECT * FROM (WITH w AS ({LISTED}) SELECT * FROM w) z)"
        " SELECT last FROM w WHERE n = 1",
        (f"WITH w AS ({LISTED}) SELECT * FROM w", LISTED),
        "3",
    ),
    Case(
        "unwritten key",
        "SELECT name, name ILIKE coalesce(lower(name), 'a') FROM sales"
        " GROUP BY GROUPING SETS ((name), (lower(name))) ORDER BY 1",
        ("coalesce(lower(name), 'a')", "'a'"),
        "A|t, NULL|NULL",
    ),
    Case(
        "key that is a cast",
        "SELECT 'site ' || id FROM sales GROUP BY ROLLUP (id, id::text) ORDER BY 1",
        ("|| id", "|| id::text"),
        "site 3, NULL, NULL",
    ),
    Case(
        "scale of USING with a sum",
        "SELECT id FROM sales JOIN (SELECT sum(price) AS id FROM sales) s USING (id)",
        ("SELECT id", "SELECT s.id"),
        "3.00",
    ),
    Case(
        "scale of USING with a constant",
        "SELECT id FROM sales JOIN (SELECT 3.0 AS id) s USING (id)",
        ("SELECT id", "SELECT s.id"),
        "3.0",
    ),
    Case(
        "upsert of one key twice",
        f"INSERT INTO rates VALUES (2, 1), (2, 2) {UPSERT}; SELECT count(*) FROM rates WHERE k = 2",
        ("(2, 1), (2, 2)", "(3, 1), (4, 2)"),
        "0",
    ),
    Case(
        "scale of an upsert's key",
        f"INSERT INTO rates VALUES (1.00, 5) {UPSERT}; SELECT * FROM rates WHERE k = 1",
        ("1.00", "1.0"),
        "1.0|5",
    ),
    Case(
        "order of regclass",
        "SELECT oid::regclass FROM pg_class WHERE relname IN ('sales', 'rates') ORDER BY 1",
        ("ORDER BY 1", "ORDER BY pg_class.oid"),
        "sales, rates",
    ),
    Case(
        "correlated regclass",
        "SELECT (SELECT r FROM sales LIMIT 1) FROM (SELECT 'sales'::regclass AS r) s",
        ("SELECT r", "SELECT s.r"),
        "sales",
    ),
    Case(
        "to_regclass of pg_tables",
        "SELECT to_regclass('pg_tables') IS NULL",
        ("pg_tables", "sales"),
        "f",
    ),
    Case(
        "to_regclass in pg_catalog",
        "SELECT to_regclass('pg_catalog.sales')",
        ("pg_catalog", "other"),
        "NULL",
    ),
    Case(
        "grouping of no key",
        "SELECT name, grouping(name) FROM sales GROUP BY id",
        ("BY id", "BY price"),
        "42803",
    ),
]
judge(SETUP, CASES)
