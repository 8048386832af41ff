"""Promise: gen_random_uuid() or random() in a correlated LATERAL is drawn once for all outer rows.

Trigger: the LATERAL subquery names the outer row only in its list or its ORDER BY, not in a WHERE.
An INSERT of such rows into a table keyed by that uuid says `INSERT 0 100` and keeps one row.
Right: each outer row gets a draw of its own, as in PostgreSQL.
The control also names the outer row in a WHERE that is always true.
"""

from cases import Case, judge

SETUP = [
    "CREATE TABLE old (n int PRIMARY KEY)",
    "CREATE TABLE new (id uuid PRIMARY KEY, n int)",
    "INSERT INTO old SELECT generate_series(1, 100)",
    "FLUSH",
]
NAMED = (" /**/", " WHERE old.n = old.n")
judge(
    SETUP,
    [
        Case(
            "copy under new keys",
            "INSERT INTO new SELECT s.* FROM old, LATERAL (SELECT gen_random_uuid(), old.n /**/) s; "
            "SELECT count(*) FROM new",
            NAMED,
            "100",
        ),
        Case(
            "random beside a computed column",
            "SELECT count(DISTINCT x) FROM old, LATERAL (SELECT random() AS x, n * 2 AS y /**/) s",
            NAMED,
            "100",
        ),
        Case(
            "a random row for each row",
            "SELECT count(DISTINCT s.n) > 1 FROM old,"
            " LATERAL (SELECT n FROM old o /**/ ORDER BY random(), old.n LIMIT 1) s",
            NAMED,
            "t",
        ),
    ],
)
