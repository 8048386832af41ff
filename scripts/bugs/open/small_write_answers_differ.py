"""A few writes and definitions give another answer than PostgreSQL.

Promise: Q1, with AT7 (constraints).
Trigger and right result: see each case. Its answer is PostgreSQL 15's.
Control: each case has one part replaced by a spelling with the same answer.

Known issue (Wrong answers): A `CHECK` [runs in its creator's time zone], not its writer's as in
PostgreSQL, where saved rows can become invalid. Name the zone, with `AT TIME ZONE`.
"""

from cases import Case, judge

judge(
    [
        "SET LOCAL TIME ZONE 'Asia/Tokyo'; CREATE TABLE days (ts timestamptz, day date CHECK (day = ts::date))",
    ],
    [
        Case(
            "a check runs in its creator's zone",
            "INSERT INTO days VALUES ('2020-12-31 20:00Z', '2021-01-01')",
            ("20:00Z", "10:00Z"),
            "23514",
        ),
    ],
)
