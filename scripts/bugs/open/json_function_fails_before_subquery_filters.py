"""Promise: a function in FROM fails on rows that a subquery drops.

Trigger: `FROM t, jsonb_array_elements(body) WHERE id IN (SELECT ...)`, where a row that the subquery
leaves out has no array. Likewise EXISTS, and in views.
Right: PostgreSQL's rows. The control reads a table without that row.
"""

from cases import Case, judge

SETUP = [
    "CREATE TABLE mixed (id int PRIMARY KEY, body jsonb)",
    "CREATE TABLE clean (id int PRIMARY KEY, body jsonb)",
    "CREATE TABLE wanted (id int PRIMARY KEY)",
    "INSERT INTO mixed VALUES (1, '[5, 6]'), (2, '{}')",
    "INSERT INTO clean VALUES (1, '[5, 6]')",
    "INSERT INTO wanted VALUES (1)",
    "FLUSH",
]
CLEAN = ("mixed", "clean")
ITEMS = "SELECT x FROM mixed t, jsonb_array_elements(body) x"
IN = "WHERE id IN (SELECT id FROM wanted)"
judge(
    SETUP,
    [
        Case("IN", f"{ITEMS} {IN} ORDER BY 1", CLEAN, "5, 6"),
        Case(
            "EXISTS",
            f"{ITEMS} WHERE EXISTS (SELECT 1 FROM wanted w WHERE w.id = t.id) ORDER BY 1",
            CLEAN,
            "5, 6",
        ),
        Case(
            "view",
            f"CREATE MATERIALIZED VIEW items AS {ITEMS} {IN}; SELECT * FROM items ORDER BY 1",
            CLEAN,
            "5, 6",
        ),
    ],
)
