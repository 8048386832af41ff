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
BOTH = "FROM pg_class WHERE relname IN ('sales', 'rates')"
UPSERT = "ON CONFLICT (k) DO UPDATE SET v = excluded.v"
CASES = [
    Case(
        "key that is a comparison's implicit cast",
        "SELECT id > 1.5 FROM sales GROUP BY ROLLUP (id, id::numeric) ORDER BY 1",
        ("id > 1.5", "id::numeric > 1.5"),
        "t, NULL, NULL",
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
        "scale of USING after one in a subquery",
        "SELECT price FROM (SELECT price FROM sales LEFT JOIN (SELECT 3.00 AS price) a"
        " USING (price)) z JOIN (SELECT 3.0 AS price) b USING (price)",
        ("price FROM (", "z.price FROM ("),
        "3.00",
    ),
    Case(
        "order of a distinct regclass",
        f"SELECT DISTINCT oid::regclass {BOTH} ORDER BY 1",
        ("DISTINCT ", ""),
        "sales, rates",
    ),
    Case(
        "order of a subquery's regclass",
        f"WITH z AS (SELECT oid, oid::regclass AS t {BOTH}) SELECT t FROM z ORDER BY t",
        ("BY t", "BY oid"),
        "sales, rates",
    ),
    Case(
        "order of a regclass in a list",
        f"SELECT string_agg(relname, ',' ORDER BY oid::regclass) {BOTH}",
        ("::regclass", ""),
        "sales,rates",
    ),
]
judge(SETUP, CASES)
