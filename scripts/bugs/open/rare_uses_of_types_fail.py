"""A rare use of an array or a document gives PostgreSQL's answer.

Trigger: no fault, only the statements below. Each control is a near statement without the bug.
Expected: what PostgreSQL 15 gives.
Comes: 0A000.

Known issue (Queries): [`jsonb_agg(DISTINCT ...)` of arrays] is refused. Put the `DISTINCT` in a
subquery.
"""

from cases import Case, judge

CASES = [
    Case(
        "distinct arrays in a document",
        "SELECT jsonb_agg(DISTINCT ARRAY[1])",
        ("DISTINCT ", ""),
        "[[1]]",
    ),
]
judge([], CASES)
