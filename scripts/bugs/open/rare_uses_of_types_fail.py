"""A rare use of a time, an array or a document gives PostgreSQL's answer.

Trigger: no fault, only the statements below. Each control is a near statement without the bug.
Expected: what PostgreSQL 15 gives.
Comes: 42883, 42803 and 22P02.
"""

from cases import Case, judge

CASES = [
    Case(
        "average of times",
        "SELECT avg(time '01:00')",
        ("time ", "interval "),
        "01:00:00",
    ),
    Case(
        "mode of documents",
        "SELECT mode() WITHIN GROUP (ORDER BY '1'::jsonb)",
        ("jsonb", "text"),
        "1",
    ),
    Case(
        "expression over a key that gives rows",
        "SELECT unnest(a), unnest(a) + 1 FROM (VALUES (ARRAY[1])) v (a) GROUP BY 1",
        ("BY 1", "BY a"),
        "1|2",
    ),
    Case(
        "backslash in an element without quotes",
        r"SELECT '{a\b}'::text[]",
        (r"a\b", r'"a\b"'),
        "{ab}",
    ),
]
judge([], CASES)
