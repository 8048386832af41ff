"""A statement that PostgreSQL runs succeeds, or gets 0A000.

Trigger: no fault, only the statements below. Each control is a near statement without the bug.
Expected: what PostgreSQL 15 gives.
Comes: 22012.

Known issue (Queries): A subquery in the select list, a window over a series, or a filter on
`VALUES` [can fail on a row beyond the `LIMIT`]. Put the `LIMIT` in a subquery, or guard the
expression.
"""

from cases import Case, judge

SETUP = [
    "CREATE TABLE t (id int PRIMARY KEY)",
    "INSERT INTO t VALUES (1), (2)",
]
CASES = [
    Case(
        "subquery beyond LIMIT",
        "SELECT (SELECT max(id) FROM t) / (2 - id) FROM (SELECT id FROM t ORDER BY id) s LIMIT 1",
        ("(2 - id)", "nullif(2 - id, 0)"),
        "2",
    ),
    Case(
        "window beyond LIMIT",
        "SELECT lag(1 / (9000 - n)) OVER () FROM generate_series(1, 10000) n LIMIT 2",
        ("(9000 - n)", "nullif(9000 - n, 0)"),
        "NULL, 0",
    ),
    Case(
        "subquery beyond LIMIT of VALUES",
        "SELECT (SELECT max(id) FROM t) / (2 - n) FROM (VALUES (1), (2)) v (n) LIMIT 1",
        ("(2 - n)", "nullif(2 - n, 0)"),
        "2",
    ),
    Case(
        "filter beyond LIMIT of VALUES",
        "SELECT n FROM (VALUES (1), (2)) v (n) WHERE 1 / (2 - n) > 0 LIMIT 1",
        ("(2 - n)", "nullif(2 - n, 0)"),
        "1",
    ),
]
judge(SETUP, CASES)
