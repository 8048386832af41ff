"""Promise: GROUP BY the elements of a jsonb[] gives each group many times, each with a part of its count.

Trigger: over 4 MB of rows are joined or partitioned by a jsonb[], which is then unnested, and its
elements are grouped or partitioned by. The rows are not dealt out again by the element.
Right: one row for each group. The control groups by the element's text.
"""

from cases import Case, judge

SETUP = [
    "CREATE TABLE t (id int, parts jsonb[])",
    "INSERT INTO t SELECT g, ARRAY[to_jsonb(g % 2), to_jsonb(g + 10)] FROM generate_series(1, 250000) g",
    "FLUSH",
]
TEXT = ("BY part ", "BY part::text ")
judge(
    SETUP,
    [
        Case(
            "after a join",
            "SELECT count(*) FROM t a JOIN t b USING (parts), unnest(parts) part GROUP BY part HAVING count(*) > 1",
            TEXT,
            "125000, 125000",
        ),
        Case(
            "after a window",
            "SELECT sum(n) FROM (SELECT parts, count(*) OVER (PARTITION BY parts) AS n FROM t) s,"
            " unnest(parts) part GROUP BY part HAVING sum(n) > 1",
            TEXT,
            "125000, 125000",
        ),
    ],
)
