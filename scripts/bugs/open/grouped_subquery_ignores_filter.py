"""A subquery behind a FILTER fails only for the outer rows that reach it.

Trigger: no fault. Under GROUP BY, an aggregate of a correlated subquery has a FILTER that keeps out
the row for which the subquery has two rows. `--control` puts that condition in a CASE too.
Expected: what PostgreSQL 15 gives.
Comes: 21000.
"""

from cases import Case, judge

SETUP = [
    "CREATE TABLE t (n int)",
    "CREATE TABLE sites (id int, name text)",
    "INSERT INTO t VALUES (0), (6)",
    "INSERT INTO sites VALUES (0, 'x'), (0, 'y'), (6, 'b')",
    "FLUSH",
]
NAME = "(SELECT name FROM sites WHERE id = n)"
QUERY = f"SELECT n, max({NAME}) FILTER (WHERE n > 0) FROM t GROUP BY n ORDER BY n"
judge(SETUP, [Case("two rows", QUERY, (NAME, f"CASE WHEN n > 0 THEN {NAME} END"), "0|NULL, 6|b")])
