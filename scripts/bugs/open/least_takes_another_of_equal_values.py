"""`least` and `greatest` take another of equal values than PostgreSQL does, which can move a date by a day.

Promise: a value is PostgreSQL's or an error, and numbers match digit for digit.
Trigger: the arguments compare as equal but differ, as 1 month and 30 days, 1.0 and 1.00, or 0 and -0 do.
Right: the first of them.
Control: the arguments are not equal.
Cause: the calls become DataFusion's functions (crates/sql/src/bind/scalar.rs:185). They do not keep the first of
two equal values, and put -0 before 0. Fairly sure.
"""

from cases import Case, judge

judge(
    [
        "CREATE TABLE terms (id int PRIMARY KEY, notice interval, kw float8)",
        "INSERT INTO terms VALUES (1, '1 month', 0)",
    ],
    [
        Case(
            "least",
            "SELECT date '2024-01-01' + least(notice, '30 days') FROM terms",
            ("30 days", "40 days"),
            "2024-02-01 00:00:00",
        ),
        Case(
            "greatest",
            "SELECT date '2024-01-01' + greatest('30 days', notice) FROM terms",
            ("notice", "notice / 2"),
            "2024-01-31 00:00:00",
        ),
        Case("scale", "SELECT greatest(1.0, 1.00)", ("1.00", "0.50"), "1.0"),
        Case("zero", "SELECT least(kw, -kw) FROM terms", ("-kw", "1"), "0"),
    ],
)
