"""A view with DISTINCT ON over `unnest` takes an array's least element, and its query the first.

Promise: a view has the rows that its query gives.
Trigger: the select list unnests an array of an ordered subquery, and DISTINCT ON keeps one row.
Right: the first element of the latest row.
Control: the view is a plain one.
"""

from cases import Case, judge

SETUP = [
    "CREATE TABLE t (id int PRIMARY KEY, g int, tags text[])",
    "INSERT INTO t VALUES (1, 1, '{m}'), (2, 1, '{z,a}')",
    "FLUSH",
]
VIEW = (
    "CREATE MATERIALIZED VIEW v AS SELECT DISTINCT ON (g) g, unnest(tags)"
    " FROM (SELECT * FROM t ORDER BY g, id DESC) AS latest; TABLE v"
)
judge(SETUP, [Case("first element", VIEW, ("MATERIALIZED ", ""), "1|z")])
