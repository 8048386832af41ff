"""Accepted SQL means what it does in PostgreSQL.

Trigger: no fault. A result is grouped by the place of a subquery's regclass, which HAVING reads.
`--control` groups by its name.
Expected: r.
Comes: 42803.
"""

from cases import Case, judge

QUERY = "SELECT t FROM (SELECT 'r'::regclass t) v GROUP BY 1 HAVING t IS NOT NULL"
judge(["CREATE TABLE r (id int)"], [Case("grouped by place", QUERY, ("BY 1", "BY t"), "r")])
