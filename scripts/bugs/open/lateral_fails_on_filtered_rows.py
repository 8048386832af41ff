"""Promise: a LATERAL is computed for the outer rows that WHERE drops, and fails on them.

Trigger: `FROM t LEFT JOIN LATERAL jsonb_array_elements(j) ON true WHERE jsonb_typeof(j) = 'array'`, or any
left or aggregating LATERAL that can fail. Even `WHERE id = 1` fails for another row. Views fail too.
Right: PostgreSQL's rows: "computed only for the values that outer rows ask for" (docs/queries.md).
The control reads a table without the rows that WHERE drops.
"""

from cases import Case, judge

ROWS = "(1, '[5, 6]', 2), (2, '[]', 5)"
SETUP = [
    "CREATE TABLE mixed (id int PRIMARY KEY, body jsonb, n int)",
    "CREATE TABLE clean (id int PRIMARY KEY, body jsonb, n int)",
    f"INSERT INTO mixed VALUES {ROWS}, (3, 'null', 0)",
    f"INSERT INTO clean VALUES {ROWS}",
    "FLUSH",
]
CLEAN = ("mixed", "clean")
ITEMS = "SELECT id, x FROM mixed LEFT JOIN LATERAL jsonb_array_elements(body) x ON true"
ARRAYS = "WHERE jsonb_typeof(body) = 'array'"
judge(
    SETUP,
    [
        Case("left join", f"{ITEMS} {ARRAYS} ORDER BY 1, 2", CLEAN, "1|5, 1|6, 2|NULL"),
        Case("one key", f"{ITEMS} WHERE id = 1 ORDER BY 1, 2", CLEAN, "1|5, 1|6"),
        Case(
            "aggregate",
            "SELECT id, s FROM mixed, LATERAL (SELECT sum(x::int) AS s FROM jsonb_array_elements(body) x) l"
            f" {ARRAYS} ORDER BY 1",
            CLEAN,
            "1|11, 2|NULL",
        ),
        Case(
            "division",
            "SELECT id, q FROM mixed LEFT JOIN LATERAL (SELECT 10 / n AS q) l ON true WHERE n <> 0 ORDER BY 1",
            CLEAN,
            "1|5, 2|2",
        ),
        Case(
            "view",
            f"CREATE MATERIALIZED VIEW items AS {ITEMS} {ARRAYS}; SELECT * FROM items ORDER BY 1, 2",
            CLEAN,
            "1|5, 1|6, 2|NULL",
        ),
    ],
)
