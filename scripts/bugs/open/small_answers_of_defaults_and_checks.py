"""A few rare statements give another answer than PostgreSQL.

Promise: Q1, Q2 and Q4.
Trigger: see each case. Its answer is PostgreSQL 15's.
Control: each case has one part replaced by a spelling with the same answer.
"""

from cases import Case, judge

judge(
    [],
    [
        Case(
            "a quoted default stays rounded after its column is widened",
            "CREATE TABLE a (n int, x numeric(3,1) DEFAULT '1.25'); "
            "ALTER TABLE a ALTER x TYPE numeric; INSERT INTO a VALUES (1) RETURNING x",
            ("'1.25'", "1.25"),
            "1.25",
        ),
        Case(
            "a check cannot name its own table",
            "CREATE TABLE b (n int CHECK (b.n > 0)); INSERT INTO b VALUES (0)",
            ("b.n", "n"),
            "23514",
        ),
        Case(
            "a power just under a power of ten has one more digit",
            "SELECT power(99999999.99, 0.50)",
            ("power(99999999.99, 0.50)", "round(power(99999999.99, 0.50), 12)"),
            "9999.999999500000",
        ),
    ],
)
