"""A subquery behind a FILTER or a CASE runs only for the outer rows that reach it.

Trigger: no fault. In a view, a condition with now() keeps out the row for which a correlated subquery
divides by zero. `--control` compares with a fixed time.
Expected: what PostgreSQL 15 gives for the query.
Comes: 22012.
"""

from cases import Case, judge

SETUP = [
    "CREATE TABLE t (n int, ts timestamptz)",
    "CREATE TABLE sites (id int, name text)",
    "INSERT INTO t VALUES (0, '2000-01-01'), (6, '2999-01-01')",
    "INSERT INTO sites VALUES (2, 'a')",
    "FLUSH",
]
NAME = "(SELECT name FROM sites WHERE id = 12 / n)"
VALUES = {
    "filter": f"max({NAME}) FILTER (WHERE ts > now())",
    "list": f"string_agg(DISTINCT {NAME}, ',') FILTER (WHERE ts > now())",
    "case": f"max(CASE WHEN ts > now() THEN {NAME} END)",
}
VIEW = "CREATE MATERIALIZED VIEW of_{0} AS SELECT {1} FROM t; TABLE of_{0}"
CONTROL = ("now()", "'2001-01-01'")
judge(SETUP, [Case(name, VIEW.format(name, it), CONTROL, "a") for name, it in VALUES.items()])
