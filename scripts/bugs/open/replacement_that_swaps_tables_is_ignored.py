"""CREATE OR REPLACE succeeds and keeps the old query, if the new one only has its tables in other places.

Promise: a view equals its query.
Trigger: a view reads two tables that have the same columns, such as imports and exports. It is replaced
by a query that reads the same two the other way round, under the same aliases.
Right: the view gives the new query's rows, also for later writes.
Control: the new query also has a condition that every row passes.
"""

from cases import Case, judge

NET = "SELECT a.site, a.kwh - b.kwh AS net FROM {} a JOIN {} b ON a.site = b.site"
SIGNED = "SELECT sum(kwh) FROM (SELECT kwh FROM {} a UNION ALL SELECT -kwh FROM {} b) both_ways"
MISSING = "SELECT site FROM {} a WHERE NOT EXISTS (SELECT FROM {} b WHERE a.site = b.site)"


def replaced(view, query):
    return (
        f"CREATE MATERIALIZED VIEW {view} AS {query.format('exports', 'imports')}; "
        f"CREATE OR REPLACE MATERIALIZED VIEW {view} AS {query.format('imports', 'exports')}; "
        f"INSERT INTO imports VALUES (2, 100); SELECT * FROM {view}"
    )


CONTROL = ("exports b", "(SELECT * FROM exports WHERE kwh > 0) b")
judge(
    [
        "CREATE TABLE imports (site int PRIMARY KEY, kwh int); INSERT INTO imports VALUES (1, 10)",
        "CREATE TABLE exports (site int PRIMARY KEY, kwh int); INSERT INTO exports VALUES (1, 1)",
    ],
    [
        Case("a join", replaced("net", NET), CONTROL, "1|9"),
        Case("a union", replaced("total", SIGNED), CONTROL, "109"),
        Case("NOT EXISTS", replaced("missing", MISSING), CONTROL, "2"),
    ],
)
