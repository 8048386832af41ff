"""A rare use of an array or a document gives PostgreSQL's answer.

Trigger: no fault, only the statements below. Each control is a near statement without the bug.
Expected: what PostgreSQL 15 gives.
Comes: 42883, 42803 and 0A000.
"""

from cases import Case, judge

CASES = [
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
        "distinct arrays in a document",
        "SELECT jsonb_agg(DISTINCT ARRAY[1])",
        ("DISTINCT ", ""),
        "[[1]]",
    ),
]
judge([], CASES)
