"""Promise: five rare forms give wrong rows or values, each for a cause of its own.

1. An ASOF join on a float key that has both 0 and -0 gives a left row several times.
2. WITH RECURSIVE never runs its second part if its first is empty, though that part has rows of its own.
3. GROUP BY a random numeric, interval, array or jsonb shows the same key for every group.
4. jsonb_each of a random document takes its keys and its values from two draws.
5. A correlated subquery turns an outer -0 into 0 within an array or a json, or under an aggregate.
Right: PostgreSQL's answers. Each control is another spelling, without the trigger.
"""

from cases import Case, judge

SETUP = [
    "CREATE TABLE t (id int PRIMARY KEY, f float8)",
    "INSERT INTO t VALUES (1, 0.2), (2, -0.2), (3, 0.1)",
    "FLUSH",
]
judge(
    SETUP,
    [
        Case(
            "ASOF on a rounded float",
            "SELECT a.id, b.id FROM t a ASOF JOIN t b ON round(a.f) = round(b.f) AND a.id >= b.id ORDER BY 1, 2",
            (".f)", ".f)::int"),
            "1|1, 2|2, 3|3",
        ),
        Case(
            "its LATERAL spelling",
            "SELECT count(*) FROM t a, LATERAL (SELECT id FROM t b"
            " WHERE round(a.f) = round(b.f) AND b.id <= a.id ORDER BY id DESC LIMIT 1) l",
            (".f)", ".f)::int"),
            "3",
        ),
        Case(
            "recursion from no rows",
            "WITH RECURSIVE r(n) AS (SELECT id FROM t WHERE id > 9"
            " UNION (SELECT 1 UNION SELECT n + 1 FROM r WHERE n < 3)) SELECT count(*) FROM r",
            ("(SELECT 1 UNION SELECT", "SELECT 1 UNION (SELECT"),
            "3",
        ),
        Case(
            "groups of a random numeric",
            "SELECT count(DISTINCT k) FROM (SELECT round((random() * 10)::numeric) AS k, count(*)"
            " FROM generate_series(1, 10000) GROUP BY 1) s",
            ("::numeric", "::float8"),
            "11",
        ),
        Case(
            "members of a random document",
            "SELECT count(*) FROM generate_series(1, 1000) g, jsonb_each_text(CASE WHEN random() < g * 0.001"
            """ THEN '{"a": "a"}'::jsonb ELSE '{"b": "b"}' END) WHERE key = value""",
            ("random()", "0.5"),
            "1000",
        ),
        Case(
            "sign of zero",
            "SELECT (SELECT ARRAY[z, id] FROM t WHERE id = 1) FROM (SELECT round(f) AS z FROM t WHERE id = 2) s",
            ("(SELECT ARRAY[z, id] FROM t WHERE id = 1)", "ARRAY[z, 1]"),
            "{-0,1}",
        ),
    ],
)
