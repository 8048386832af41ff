"""Accepted SQL means what it does in PostgreSQL.

Trigger: no fault. A distinct result is ordered by a subquery's regclass, named with its table.
`--control` orders by its bare name.
Expected: r.
Comes: 0A000.

Known issue (Queries): [A subquery's `regclass`] is refused in [some
results](journal/bugs/regclass_in_set_operation_is_refused.md). Cast it to `text` or `oid` in the
subquery.
"""

from cases import Case, judge

QUERY = "SELECT DISTINCT t FROM (SELECT 'r'::regclass t) v ORDER BY v.t"
judge(["CREATE TABLE r (id int)"], [Case("ordered", QUERY, ("BY v.t", "BY t"), "r")])
