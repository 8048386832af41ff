"""Promise: two expressions give a value that is neither PostgreSQL's nor an error.

1. A range whose bounds are reversed gives false, not 22000, for a time before its lower bound.
2. A cast of an ARRAY[...] in parentheses rounds a numeric element as a float, if another is one.
Right: PostgreSQL's answers. The controls test a later time, and leave out the parentheses.
"""

from cases import Case, judge

judge(
    [
        "CREATE TABLE t (lo date, hi date)",
        "INSERT INTO t VALUES ('2024-03-01', '2024-01-01')",
        "FLUSH",
    ],
    [
        Case(
            "reversed range",
            "SELECT daterange(lo, hi) @> date '2024-02-01' FROM t",
            ("-02-", "-04-"),
            "22000",
        ),
        Case(
            "cast of an array",
            "SELECT (ARRAY[1.5::float8, 2.5])::int[]",
            ("(ARRAY[1.5::float8, 2.5])", "ARRAY[1.5::float8, 2.5]"),
            "{2,3}",
        ),
    ],
)
