"""A subquery behind a FILTER runs only for the outer rows that reach it.

Trigger: no fault. A DISTINCT list of a correlated subquery has a FILTER that keeps out the rows
for which the subquery fails. `--control` leaves out DISTINCT.
Expected: the list, as in PostgreSQL 15.
Comes: 22012 or 21000.
"""

from cases import Case, judge

SETUP = [
    "CREATE TABLE t (n int)",
    "CREATE TABLE sites (id int, name text)",
    "INSERT INTO t VALUES (0), (6)",
    "INSERT INTO sites VALUES (0, 'x'), (0, 'y'), (2, 'a'), (6, 'b')",
    "FLUSH",
]
LIST = "SELECT string_agg(DISTINCT (SELECT name FROM sites WHERE id = {}), ',')"
LIST += " FILTER (WHERE n > 0) FROM t"
CONTROL = ("DISTINCT ", "")
CASES = [
    Case("division", LIST.format("12 / n"), CONTROL, "a"),
    Case("two rows", LIST.format("n"), CONTROL, "b"),
    Case("view", f"CREATE MATERIALIZED VIEW v AS {LIST.format('12 / n')}; TABLE v", CONTROL, "a"),
]
judge(SETUP, CASES)
