"""A function that gives rows, over an ordered subquery, fails on a bad row beyond the LIMIT.

Promise: accepted SQL means what it does in PostgreSQL.
Trigger: the second row has no array, and the first fills the limit.
Right: rows beyond the LIMIT are not computed.
Control: the second row is filtered out.
Cause: the sort that keeps the subquery's order lies above the function.

Known issue (Queries): A function that gives rows, over an ordered subquery, [fails on a bad row
beyond the `LIMIT`].
"""

from cases import Case, judge

SETUP = [
    "CREATE TABLE t (id int PRIMARY KEY, body jsonb)",
    "INSERT INTO t VALUES (1, '[1,2]'), (2, '{}')",
]
LIMIT = "SELECT jsonb_array_elements(body) FROM (SELECT * FROM t ORDER BY id) s LIMIT 2"
judge(SETUP, [Case("limit", LIMIT, ("ORDER", "WHERE id = 1 ORDER"), "1, 2")])
