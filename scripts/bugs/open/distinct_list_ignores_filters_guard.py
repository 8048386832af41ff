"""Accepted SQL means what it does in PostgreSQL.

Trigger: no fault. The FILTER of a string_agg(DISTINCT) has an IN subquery, and rejects a row on
which the argument fails. `--control` has a list in its place.
Expected: 2,3.
Comes: 22012.
"""

from cases import Case, judge

SUBQUERY = "SELECT m FROM s WHERE m > 0"
QUERY = f"SELECT string_agg(DISTINCT (6 / m)::text, ',') FILTER (WHERE m IN ({SUBQUERY})) FROM s"
SETUP = ["CREATE TABLE s (m int); INSERT INTO s VALUES (0), (2), (3); FLUSH"]
judge(SETUP, [Case("IN subquery", QUERY, (SUBQUERY, "2, 3"), "2,3")])
